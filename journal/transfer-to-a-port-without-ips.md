# A new port without IPs inherited a deleted port's connections

**Found by** an independent tester, a model. It was a regression of the [transfer without a migration target](move-without-target.md).

**Symptom.** A port with only an address pair was deleted, and another with its MAC and pair was created, even for another tenant. That one received 10 of 10 datagrams of the former's connection, without an ingress rule.

**Cause.** A transfer names a port by its network, MAC and owner. A view has owners only with IPs, so both ports had the same identity.

**Fix.** A port without an owner neither sends nor receives such a transfer. A hash of its ID and tenant would not do, because a port that is created again must lose its connections.

**Test.** `TestSuccessorOfAPortWithoutIPsGetsNoConnection`.

**Cost.** Such a port keeps its connections only with `migration_target`, as in `7c16761`.
