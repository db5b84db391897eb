# The baseline commit

`fee429a` is the first commit with the whole system in which `holdfast bench --profile nalora --scenario crash-leader` is a valid run with no violation and no redundant write. Every failover there streams the full view. It already has fast election, hedging, the standby connection, batched `Acquire` and coalescing; [failover-levers.md](failover-levers.md) measures those by removal.

The first such run, of `7e77b23` six minutes earlier, on a machine at a load average of 117: 31,475 flows per switch, 2,000 changes/s, steady p99 81 ms, fault p99 671 ms, worst change 818 ms, 497 KB per moved agent, 12.3 GiB in the fleets and 903 MiB per controller.
