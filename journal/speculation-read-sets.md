# A replay rejected a large transaction that a speculation had accepted

**Found by** an independent tester (a model).

**Symptom.** One tenant renumbered 2,000 ports with floating IPs in an uploaded transaction, while another created ports with address pairs in the provider network. The transaction was acknowledged. A controller that restarted or caught up rejected it for a budget, and stayed `current` with the old addresses.

**Cause.** A speculation stayed valid unless a change touched its footprint, which was a list written by hand: the transaction's tenants and IDs, and some tables. The meter of the view changes also reads the ports and floating IPs of the provider network, whose tenant was not in that list. A replica with an early speculation installed its plan, and one without executed the transaction on more data.

**Fix.** The B+ tree records the keys and ranges that a speculation accesses (`pagetree.ReadSet`), and the keys in the undo logs of later transactions are checked against those. No code states what it reads any more. The old list remains only as the hint by which a controller holds back new transactions. Refusing a plan once the meter has run would have fixed this case alone, and would have made the largest transactions block the others.

The exact set also admits more: a tenant that shares a group or a router now gets a plan, and a change of the same tenant that keeps its usage is no conflict.

**Tests.** `TestSpeculationEqualsExecutionAtTheEdgeOfEachBudget` sets all budgets to each generated transaction's own cost, and each to one below, and commits it after other generated writes. `TestPortOfAnotherTenantInTheNetworkOfAFloatingIPEndsASpeculation` is the tester's case. Both fail without the fix. `TestWriteOutsideOfTheReadSetChangesNoResult` checks the tree.

**Cost.** A speculation of 10,000 ports took 63 to 70 ms of CPU time, against 59 to 99 ms in release 5, in four alternating runs on a loaded machine.
