# The second corruption in a process's life ended it

**Found by** reading [storage faults](storage-faults.md), by a model.

**Symptom.** A controller restarted itself after corruption at run time only once. A second fault, however much later, made it exit. systemd starts it again, but `holdfast dev` or a plain shell does not.

**Fix.** It restarts each time, unless the last such restart was less than a minute ago. Then the repair has not helped, and it exits with the error.

**Cost.** None.

**Tests.** `TestEachCorruptionRestartsTheControllerUnlessItRecursAtOnce` covers the loop. With the former code in its place, it fails at the second fault. `TestControllerRejoinsAfterCorruptionAtRunTime` covers one restart of a real controller.
