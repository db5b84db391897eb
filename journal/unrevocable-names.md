# Some identities could not be revoked

**Found by** an independent tester, a model.

**Symptom.** `pki revoke "admin/carol "` exited with 2, and that certificate kept writing. So for an identity of over 255 bytes, such as the agent of a hypervisor with a long ID.

**Cause.** The state machine checked revoked identities by the rules for resource IDs, which are stricter than those for certificates.

**Fix.** From feature version 4 it accepts any identity that the API has parsed. `pki issue` refuses a name with a space at either end. Refusing such certificates on the listeners would have locked out existing users without notice.

**Cost.** None. Such a certificate stays irrevocable until the raise.

**Test.** `TestEveryNameOfACertificateCanBeRevoked`.
