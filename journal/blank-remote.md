# Two blank remotes in a JSON request

**Found** as a documented limit, and shown on a real cluster by an independent tester (a model).

**Symptom.** A JSON rule with `"remote_cidr": "", "remote_group": ""`, as an unfilled template gives, was stored without a remote, and admitted every address.

**Cause.** JSON requests accepted the output of any encoder that writes zero values, and a template with both fields looks the same. Intent files accepted it only in a resource with a `version`.

**Fix.** JSON requests now have the rule of the files. The same exception covered a port's blank `tenant`, which gives the port to the owner of a shared network, and a blank `port_ip`. Those now need a `version` too, or every field of their message: rejecting them outright would stop every encoder that writes zero values from creating an ordinary port.

**Test.** `TestJSONRequestsWithBlankFieldsAreRejected`. It had asserted that the two blanks are accepted; it now asserts that for a resource with a `version` only.

**Cost.** An encoder that writes zero values must omit the remotes of a rule for any address, or write `remote_cidr` as `0.0.0.0/0`.
