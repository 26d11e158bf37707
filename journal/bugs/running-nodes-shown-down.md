# `status` showed running nodes as down

**Found by** an independent test, with two causes.

**A halted service** registers no run, so it showed 0 of 4 nodes alive. It now counts an open connection. Test: `TestHaltedServiceReportsConnectedNodesAsAlive`.

**A message that could not be decoded** closed its connection without a log record. The receiver now logs the cause. Earlier builds stay silent.
Test: `TestReceiveLogsWhyAMessageCannotBeDecoded`.
