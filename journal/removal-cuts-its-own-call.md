# The removal of a controller could cut off its own call

**Found by** a model, when a script of the command line's tests failed on a machine that stalled.

**Symptom.** `member remove` exited with 5, an unknown outcome, although the cluster was healthy and had removed the member.

**Cause.** The Go client had discovered that controller and sent it the call. Another controller reported the new members before the answer arrived, and the client closed the connection to the former one.

**Fix.** An endpoint stays until its maintenance calls have ended. Other calls are sent again elsewhere.

**Test.** `TestMaintenanceCallOutlastsTheRemovalOfItsController` failed before.
