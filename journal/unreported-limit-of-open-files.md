# Nothing named the limit of open files

**Found** by an independent tester (a model).

**Symptom.** With a limit of 256, a controller had room for 90 of 120 agents. The others stayed unconnected, and neither `status` nor the log gave a cause.

**Cause.** A full listener closed connections, and only counted them.

**Fix.** The agent listener logs a warning with its size, at most once a minute. The other listeners do not, because their sizes have fixed caps and they evict idle connections in normal use. `status` still shows only unconnected agents.

**Test.** `TestFullAgentListenerNamesTheLimitOfOpenFiles`.

**Cost.** Unauthenticated connections that fill the listener cause the warning too.
