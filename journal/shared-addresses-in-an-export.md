# An export with a conflict in a shared network does not import

**Found** by an independent tester (a model), as a consequence of the [rules for shared networks](shared-network-addresses.md).

**A wider CIDR.** A pair for a whole CIDR reserves no address. Widening the CIDR made it narrow while another tenant's port had one of its addresses, and the cluster's own export was then refused. A put of a shared network that changes its CIDRs now checks the pairs that become narrow. `TestWiderCIDRCannotMakeAPairReserveAForeignAddress` shows that. At feature version 3, every put of a shared network is now executed twice; that was not measured.

**A conflict from before feature version 4** stays valid in its cluster and in a restored one, but `import` into a new cluster stops at it. This is open: `TestNewClusterAcceptsTheSharedAddressesOfAnUpgradedOne` is expected to fail.

| Option | Why not |
|---|---|
| Exempt a put that has a `version`, as an export does | A port that is copied from an export would bypass the rule, and could attract other tenants' traffic. |
| Exempt a `version` above the cluster's own | The import itself raises that. |
| Order the import so that the conflict arises unchecked | Each order is refused, by design. |
