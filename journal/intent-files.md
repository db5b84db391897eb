# Intent files and the speed of the operator commands

## Decoding

The usual route, YAML to JSON to `protojson`, types scalars before it knows the schema. An ID `007` becomes 7 and a tenant `no` becomes false, and line numbers are lost. The decoder instead walks YAML nodes by the protobuf descriptors and takes each scalar's text. JSON is tokenized into the same nodes, so both formats have the same errors.

The YAML parser is the cost. 100,000 ports, from `BenchmarkDecode` on a shared machine:

| Format | 1 core | 32 cores | 32 cores, `GOGC=400` |
|---|---|---|---|
| YAML documents | 1.87 s | 0.32 s | 0.21 s |
| JSON Lines | 0.66 s | 0.13 s | 0.07 s |

At one core's rate, the `nalora` intent (531,349 resources) would spend about 10 s in YAML parsing alone. Files are therefore split at item boundaries and parsed in parallel. The split is textual and can be wrong, for example between an anchor and its alias; a wrong split makes a chunk fail, and the file is then parsed whole.

YAML output is a short emitter, on the assumption that the library's encoder is no faster than its parser; I did not measure the library's. `FuzzDecode` checks the round trip.

Of 92 variants of three sample files (line endings, encodings, typing errors), none crashed. They showed two defects, both fixed: `5432.0` was rejected although the API accepts it, and YAML errors did not show the tab or no-break space behind them.

## Commands at the `nalora` size

One run: `holdfast dev` with 4,000 agents and no change load, while other jobs held the 32-core machine's load average between 115 and 157.

| Command | Wall time |
|---|---|
| `status`, `status --agents`, `member list`, `adopt --dry-run` | 0.05 s |
| `get port ID`, `get ports --hypervisor`, `apply --dry-run`, `apply --wait`, `delete --wait` | 0.03 to 0.04 s |
| `get all --tenant` | 0.20 s |
| `flows` (16,026 flows), `flows --desired` | 0.12 s, 0.10 s |
| `trace` | 0.19 s |
| `backup` | 0.53 s |
| `get ports` (220,000), `get all -o yaml`, `get all -o json` | 2.2 s, 2.7 s, 5.1 s |
| `drain` | 3.2 s |
| `verify` (4,000 switches) | 4.8 s |
| `import --wait` into an empty cluster, until all switches are programmed | 34 s |
| `import` of unchanged intent, from YAML and from JSON | 16 s, 14 s |

A top-level JSON array was still parsed serially then. On the idle machine, at `7d7fa15`, `import --wait` took 11.3 s and an import of unchanged intent 5.5 s.

A fifth of the intent, with two agents on 12 busy cores, imports in 1.9 to 4.6 s. Of that, 0.93 s is the controllers' serial apply loop, which suggests a floor near 5 s at full size. At full size the client reads and validates JSON Lines for 3 s on those cores before it sends anything; that cannot overlap with sending, because a bad value must apply nothing. Transactions of 5,000 operations (3.0 s, 3.6 s) were not clearly faster than those of 1,000 (4.6 s, 3.2 s), and they block other writes for longer, so the default is 1,000.
