# Row 4003: `ok-to-stop` ignored full and hung disks

Found by an independent test of the operator's tools.

**Symptom.** In an idle cluster, `ok-to-stop` of one member said yes while another member's disk was full or hung. After that stop nothing failed over. It also called partitions writable that full disks kept from taking values.

**Cause.** A member counted as current if it held every committed entry, which needs no disk while there is no new one. The check of nodes did not read the list of full ones.

**Fix.** A check that concerns a member first commits an empty entry. The answer names full disks, and then does not say "writable". It remains yes: the stop takes nothing from those partitions, and adding disk space may need it.

**Tests.** `TestStopCheckCountsNoIdleMemberWithAHungDisk`, `TestStopCheckNamesFullDisks`.

**Cost.** One Raft entry for each such check.
