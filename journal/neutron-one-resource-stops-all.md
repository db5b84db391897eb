# One Neutron resource stopped the writes of all projects

**Found by** an independent tester (a model).

**How it showed.** A member created a rule whose `remote_group_id` was in upper case. Every batch then failed with a `KeyError`, another project's deleted rule kept passing traffic, and `status` exited with 0. Also, `diff` missed a port with the `device_owner` `Network:FloatingIP`, a rule for `::ffff:10.0.0.0/104` differed for ever, and one project's quota kept another's renumbering rejected.

| Cause | Fix |
|---|---|
| Neutron's collation ignores letter case, accents and trailing spaces, so a foreign key stores any such spelling | The reader uses copies of the tables in which each foreign key has a type that returns the ID's own spelling. That also covers rows that are already stored, which refusing the request would not. A join to each parent would have been exact too, at one lookup for each value. |
| SQL compared `device_owner` and projects in that collation, and Python exactly | SQL compares their bytes. |
| An exception of one record failed its batch, which stayed first in the queue | A failed read is halved down to its ID, which becomes a rejection and is never deleted. So does an exception of the translation. Errors of the database or of Holdfast still fail the batch, or an outage would set every port to `ERROR`. |
| By reading: a `migrating_to` or a message with a character that the connection's `utf8` lacks fails its statement | Such a name is not looked up, and messages are escaped. |
| Python 3.11 prints an IPv4-mapped address in hexadecimal | The translation uses the form of RFC 5952. |
| A quota's error names no operation, so the batch was halved by position, between a network and its port | It is split between connected components, and by position only within one. |
| `status` knew only outages and rejections | It watches each queue and lease until they advance. That takes about a second, and 10 s if one is stuck. |

**Tests.** `tests/system/test_containment.py`, `tests/unit/test_isolation.py`, and the mapped prefix in `test_random_records.py`.
