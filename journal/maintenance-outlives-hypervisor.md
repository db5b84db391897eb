# A new hypervisor inherited the maintenance of a deleted one

**Found by** an independent tester, a model.

**Symptom.** A hypervisor was deleted during its maintenance, and its ID registered again. `--wait` and `verify` skipped the new one and exited with 0. The same tester found that the certificate warning and alert ignored maintenance.

**Cause.** Only `maintenance end` removed a name from the settings. The certificate list and the count of ports at their connection limit did not consult them.

**Fix.** From feature version 4, a transaction that deletes or creates a hypervisor ends its maintenance. The creation covers names that an earlier version has left. Both counts leave out hypervisors in maintenance.

**Cost.** None.

**Tests.** `TestNewHypervisorInheritsNoMaintenance` and `TestMaintenanceSilencesTheCertificateWarning`.
