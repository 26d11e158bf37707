# A full node did not start after the upgrade, and a lost log reader ended a server

**Found by** an independent test of the upgrade. A node that had served reads on 96aa0f9 failed with `ENOSPC`. A closed standard error or
SIGHUP ended a server by a signal that systemd takes as clean.

**Cause.** The first start had to create the catalog and to store a larger identity. SIGPIPE and SIGHUP had their default actions.

**Fix.** A full node keeps its version 1 log and its stored definition until it has space. A server survives both signals. The upgrade steps
include `salvor recover` for `recovery: manual`.

**Tests.** `TestIncident67NodesWithFullDisksStartAsWitnessesAfterTheUpgrade`, `TestIncident67LogWithoutACatalogOpensOnAFullDisk`,
`TestIncident67IdentityIsStoredOnAFullDiskThatLacksSpaceForTheDefinition` and `TestIncident67ServerSurvivesSIGHUPAndAClosedStandardError`.

**Cost.** Such a log cannot show a missing segment until a start finds space for the catalog.
