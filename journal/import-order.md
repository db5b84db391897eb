# The order of an import

**Found** by an independent tester (a model). The budget was a lead from reading, which the test below confirmed.

**Symptoms.** `import` rejected Holdfast's own export, half applied: a floating IP arrived before its port. A file that pointed a floating IP to a new port and deleted the old one failed too. A rule that followed its ports exceeded `transaction_view_changes` by itself, where no split helps.

**Cause.** The stages predate floating IPs. Ports, floating IPs, rules and routers shared one, whose batches ran in file order, four at a time.

**Fix.** Each stage is sorted by rank: rules and routers, ports, floating IPs, deletes of ports. Batches run concurrently only while their items have one rank. Separate stages would have been simpler, but a small file that changes a port's IP and its floating IP together needs them in one transaction, as before. `import` also lists the cluster's floating IPs. One that moves to another port or IP forms a unit with the operations on its old and new port and with their other floating IPs, and a unit is one transaction unless it exceeds a limit. The first version of the fix only deferred the old port's delete; a tester showed that in a large file it separated a port's new IP from its floating IP.

**Tests.** `TestAnyShuffledExportImportsIntoAnEmptyCluster` (20 seeded intents of all kinds, imported and deleted again), `TestImportMovesAFloatingIPBeforeItDeletesItsPort`, `TestImportPutsRulesBeforeTheirPorts`.

**Cost.** A few more points at which an import waits for its transactions. It is still not atomic.

## The addresses of a deleted port

**Found** by another tester (a model), in the fix above. A file deleted a floating IP's old port and gave its IP to another port. 3 of 6 imports stopped with "is already used".

**Cause.** The unit moved the delete from the first stage among the puts of ports, whose batches run concurrently.

**Fix.** `import` reads each old port that it deletes. The ports and routers that take one of its addresses join its unit. Running such units first would not do: one may need an address that another frees.

**Test.** `TestImportReusesTheAddressesOfAFloatingIPsDeletedPort`. **Cost.** One `Get` for each such port.

Deleting a large tenant needs no such order: `TestImportPutsRulesBeforeTheirPorts` also deletes the rule before its ports, within the same budget.

## Changes that are valid only together

`import` rejected a new tenant of a network and its ports, or an exchange of addresses, which `apply` accepts.

| Option | Result |
|---|---|
| More kinds of units | Each rule of the intent would be written a second time in the command line. |
| One transaction for all changes of existing resources, always | Needs a listing before every import, and makes large imports exceed the budgets. |
| **That transaction, only after a conflict** | Chosen. It has the creations to which those changes can refer. If it exceeds a limit, its batches run alone first, and the rejected ones together. |

The rest is sent again even if no such change remains. The first version stopped there, and an independent tester, a model, showed that a concurrent batch can have freed the address meanwhile. An error is then that of `apply`. **Cost:** one listing of the whole intent after a conflict, and valid changes of existing resources can be applied before an invalid creation stops the import.
