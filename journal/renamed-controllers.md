# An agent never reached renamed controllers

**Found by** an independent tester, a model.

**Symptom.** After a restore under other member names, or a replacement of all members while an agent was cut off, the agent stayed unconnected until its restart.

**Cause.** It required the name that it had learned for each address, and only a connection could correct that name.

**Fix.** A name is required only for an address that is configured as `name=host:port`.

**Test.** `TestAgentAcceptsANewNameAtAnAddressUnlessTheNameIsConfigured`.

**Cost.** At other addresses, a running agent accepts any controller certificate of the CA, as a starting one always did.
