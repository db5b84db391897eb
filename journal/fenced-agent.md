# An agent that the role generation had fenced out

**Found by** an independent tester, a model, in two forms.

| Symptom | Cause | Fix |
|---|---|---|
| Another program's request for the master role blocked all writes, and `adopt` reported success without effect | `adopt` wrote only to a held table | It also takes back a switch whose fence has rejected the agent. The error names that remedy. |
| A superseded duplicate agent reinstalled a deleted rule after `ovs-vswitchd` restarted | The generation lives only in that process, and the agent retried its old input for ever | A rejected agent discards its saved input, and writes again only after its master has been current, with the session open, since the rejection |

The agent does not take the role back by itself, because the other writer may be a later agent. My first fix accepted any open session
as proof; a second tester showed that a master that is cut off keeps one open.

**Tests.** `TestAdoptionTakesTheSwitchBackFromAnotherWriter`, `TestFencedAgentRetainsNoInputUntilItsMasterConfirmsIt` and `TestFencedAgentWritesAgainOnlyUnderACurrentMaster`.

**Cost.** After a foreign role request, a restarted switch stays empty until a controller answers. A duplicate that the switch never rejected cannot know of its successor.
