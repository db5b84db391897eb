# A duplicate agent address hid a healthy member

**Found by** an independent tester, a model.

**Symptom.** A member was added with another's agent address. The agents no longer used the owner, and `--safe-to-stop` counted on it.

**Cause.** Only peer addresses had to be unique.

**Fix.** `member add`, `member replace`, `controller init` and `restore` refuse any address that another member has, of whichever kind. Stored memberships are not checked, so that they still open. They also resolve the host names, for up to 2 s, and refuse an address with the IP and port of another. A name that does not resolve is accepted, because its machine may not exist yet; a later change in DNS is not noticed.

**Cost.** A replacement can no longer share an API or agent address with the member that it replaces.

**Tests.** `TestDuplicateAddressesAreRefused`, `TestAnotherSpellingOfAnAddressIsRefused`.
