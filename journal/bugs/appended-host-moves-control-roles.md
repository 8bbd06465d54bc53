# `deploy` moved the control roles when a host in a new rack was appended

**Found by.** The independent test of operations.

**Symptom.** Six nodes changed their host, or `deploy` refused with advice that had been followed.

**Cause.** The automatic layout prefers the first host of each rack.

**Fix.** Hosts keep the control roles that they have in the output directory. A new output directory describes a new cluster.

**Test.** `DeployCommandTest.keepsTheControlRolesWhenAHostInANewRackIsAppended`.

**Cost.** None.
