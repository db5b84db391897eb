# The single sync under real power cuts

## Question

Does a commit with [one sync](one-sync-per-commit.md) lose an acknowledged write or its audit record when the page cache is really lost? On one machine, tests kill processes and damage files, but unsynced writes survive. Three virtual machines whose power can be cut answer it.

## Method

Each machine ran a member of a three-voter cluster, and a single voter, whose losses no peer could hide. Four writers for each cluster put new networks, mostly one and up to 250 to a transaction, and recorded the answers. The power of one machine or of all three was cut at random for 400 s. Each start had an empty runtime directory, and a checkpoint followed every 2 MB of log. The tester, a model, had not written the log's code.

## Result

| Cluster | Outages | Acknowledged transactions | Lost; versions used twice | Without an audit record |
|---|---|---|---|---|
| Three voters | 18 | 41,177 | 0; 0 | 0 |
| Single voters | 19, 18, 16 | 41,870, 66,379, 59,965 | 0; 0 | 0 |

Every cluster resumed by itself. As a control, a single voter was built without the sync of a write. After its 15th outage its log named a deleted checkpoint, and it served no more.

After about half of the cuts the audit log ended in zero bytes, where the file had grown but its data was not synced. The controller starts a new line after them, and writes those records again. It never truncates that file, so the manual now tells readers to skip such a line.

These machines write a block of 4 KiB entirely or not at all, so torn sectors are still tested only by damaging files.
