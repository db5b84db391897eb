# Member commands reported what they had not done

An independent tester (a model) found these:

- `member add` of an existing member ignored `--zone`, and called a voter a non-voter. It now sets the zone, and prints the role.
- A `member remove` that was repeated after a timeout, as the manual advises, failed with "does not exist". It now succeeds for a recently removed name.
- The zones, weights and drains of removed members stayed in the settings, and the 1,001st name was refused. Each addition now clears them. The removal cannot, because the removed controller may be the one that serves it.

Tests: `TestRepeatedMemberCallsDoWhatTheyReport`, `TestRemovedMembersDoNotUseUpTheSettings`.
