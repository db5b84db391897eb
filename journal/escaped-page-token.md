# A printed page token was not the token

An independent tester (a model) found it. With an ideographic space in an ID, `get --limit` printed the first page for ever.

The token contains an ID, and the notice escaped it for the terminal. It is now printed with percent-encoding, which `--page-token` decodes.

The same tester read that `get all --tenant` with `--label` or `--network` omitted the floating IPs of the listed ports: their listing kept those filters. It no longer does.

Tests: `TestPrintedPageTokenContinuesAfterAnyID`, `TestFilteredListingOfATenantHasTheFloatingIPsOfItsPorts`.
