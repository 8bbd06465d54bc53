# The last runs on 400 servers

## Questions that one machine cannot answer

[The previous run](rack-heal-on-400-servers.md) left these. They depend on the NameNode's and the coordinator's load from 400 servers, so no smaller cluster answers them.

1. Before the fixes of recoveries: does a power loss heal without a yield of the coordinator, now that file opens have their own queue? Which errors do writes get meanwhile? What does a silent rack with the control roles still wait for? Were the history checker's outages its own garbage collections? This run needs no backlogs.
2. After those fixes: how long do the three faults take with full backlogs, and is a healthy server fenced?

Twelve VMs rehearse the scripts first.
