# An export with a conflict in a shared network does not import

**Found** by an independent tester (a model), as a consequence of the [rules for shared networks](shared-network-addresses.md).

**A wider CIDR.** A pair for a whole CIDR reserves no address. Widening the CIDR made it narrow while another tenant's port had one of its addresses, and the cluster's own export was then refused. A put of a shared network that changes its CIDRs now checks the pairs that become narrow. `TestWiderCIDRCannotMakeAPairReserveAForeignAddress` shows that. At feature version 3, every put of a shared network is now executed twice; that was not measured.

**A conflict that an earlier release has stored** stayed valid in its cluster and in a restored one, but `import` into a new cluster stopped at it, half applied. No order of puts is accepted, by design, so the request has to say that the conflict is meant.

| Option | Result |
|---|---|
| Exempt a put that has a `version`, as an export does | A program that copies a port as a template would bypass the rule. |
| Exempt a `version` above the cluster's own | The import itself raises that. |
| A new field in the request | A controller of `7c16761` rejects it, and so would a replica at feature version 3. |
| **A `version` of 2^64 - 1, which no response has** | Chosen. Earlier releases ignore it, and accept the port anyway. |

**Fix.** `import` sets that version on a port only if the file has the port, its shared network and the resource that directs traffic to its IP, each with a `version`. It puts those ports after the others. The exemption holds only for a port's creation, so an edit of an export cannot move an existing port to such an address. A file without versions, and an export of only the port, are refused as before.

**Tests.** `TestNewClusterAcceptsTheSharedAddressesOfAnUpgradedOne` now runs `import` on real clusters; its former version sent the resources without versions, which must stay refused. `TestOnlyANewPortWithTheImportedConflictVersionMayHaveAReservedAddress`.

**Cost.** An operator who adds a new port to a whole export, with a `version`, can give it such an address.
