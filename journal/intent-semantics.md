# Transaction semantics that the interface leaves open

None of these was measured; each was chosen for the reason given.

| Question | Choice | Reason |
|---|---|---|
| Delete a missing resource | Succeeds | The end state is the requested one, and a cleanup script can be run again. `expected_version` gives the strict form. |
| One resource twice | The last operation wins | It is the result of applying the operations in order, and concatenated files work. |
| A put that changes nothing | Raises the version | The version that `Apply` returns is then always a valid `expected_version` for what it put. It writes no flow. |
| An IP outside the network's CIDRs | Rejected | No connected route leads to it, and it is usually a typing error. |
| Host bits in a prefix | Rejected | Masking `10.0.0.5/8` in a rule would admit far more than its author may have meant. |
| Several interfaces of a router in one network | Allowed with one MAC | Each CIDR needs a gateway, and a router has one interface entry per network. |
| Changing the tenant of a referenced resource | Allowed if the end state is valid | Forbidding it would be the only rule about a transition and not about the end state. |
| Characters in names | Any UTF-8 except controls | Unicode tables differ between Go releases, so a check such as `unicode.IsPrint` could make replicas diverge. |
| A command or feature version from a later release | The replica stops | Skipping it would silently diverge. |
