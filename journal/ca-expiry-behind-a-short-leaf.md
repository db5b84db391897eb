# The expiry of a CA was not announced while its certificates ended before it

**Found by** an independent tester, a model.

**Symptom.** With a CA that had 20 days left and certificates of 7 days, `status` had no warning, and `holdfast_expiring_certificates` was 0.

**Cause.** Only the certificate of a chain that ended first was considered, and a short one is announced only in its last third.

**Fix.** A chain is announced from the earliest such time of any of its certificates, with the date of that certificate until the first to end is due too. Of two chains that end together, the one that is announced later counts, so a renewed CA beside the old one ends the warning.

A second tester, also a model, noticed that an idle client stayed announced after its CA had been renewed. Such a client's last certificate is now verified again when the files change.

**Tests.** `TestExpiryOfTheCAIsAnnouncedDespiteAShorterLeaf` and `TestRenewalOfTheCAEndsTheWarningAboutAnIdleCaller`.

**Cost.** A controller keeps each API identity's last certificate.
