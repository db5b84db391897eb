# A gateway missed the move of a virtual IP

**Found** by an independent tester (a model).

**Symptom.** After a virtual IP had moved, inbound IPv6 and the replies of source NAT went to the former port for 30 s, if the gateway's holder had no port of that router.

**Cause.** An agent announces a move to the hypervisors of the routing domain, and `listDomainHosts` took those from the ports alone. The holder changed its learned flow only with its periodic question.

**Fix.** The list includes the present candidates of the router's gateway. On real switches both kinds of packet then reached the new port within 0.1 s.

**Test.** `TestDomainHostsIncludeTheCandidatesOfTheOwnRoutersGateway`.

**Cost.** One more tunneled copy of each announcement for each candidate without a port.
