# Every invalid setting exits with 78

**Found** by an independent tester (a model).

**Symptom.** Under systemd, a setting such as `failure_timeout: 1s` or `api_address: 7400` exited with 1, and the daemon was restarted every second. `peers` without a port and `datapath_type: kernel` were accepted.

**Cause.** Only errors before the command's `RunE` counted as invalid usage, and these checks ran inside it, or were missing.

**Fix.** The daemons check the syntax of all addresses first, and call the controller's and the agent's validation before they open anything. A missing certificate file or a port in use still exits with 1, because it can end without a change of the settings.

**Test.** `TestEveryInvalidSettingExitsWithTheCodeThatIsNotRestarted`.

**Cost.** A daemon with one of the two settings that were accepted no longer starts.

A tester's reading found one more, which the same test confirmed: `--bridge=a/b` failed on the name of its state file, and exited with 1. A slash or a backslash is now invalid.
