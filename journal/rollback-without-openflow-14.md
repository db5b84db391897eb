# The manual's rollback emptied a bridge without OpenFlow 1.4

**Found by** an independent tester, a model.

**Symptom and cause.** The step that saves the flows offered only OpenFlow 1.4, which only the adoption adds. It failed and left an empty file, which the rollback then installed.

**Fix.** The step offers every version.

**Test.** `TestAdoptionCanBeRolledBack` follows the manual on a bridge with OpenFlow 1.0 and 1.3.
