# The single sync under real power cuts

## Question

Does a commit with [one sync](one-sync-per-commit.md) lose an acknowledged write or its audit record when the page cache is really lost? On one machine, tests kill processes and damage files, but unsynced writes survive. Three virtual machines whose power can be cut answer it.
