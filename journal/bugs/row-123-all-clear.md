# An all-clear while something was wrong

**Found by** independent tests of the tools. **Cause.** Each report chose its own symptoms. All now derive from one list of conditions.

| Symptom | Now | Test |
| --- | --- | --- |
| `status` omitted full disks, absent members, lost blocks and expired certificates | Each is a condition | `TestDiskIsReportedBeforeAndWhileItIsFull`, `TestStatusAndStopCheckCoverTheMembers`, `TestIncident66ApprovalIsPendingUntilItsKeysAreAbsent`, `TestExpiringCertificateIsAConditionEverywhere` |
| `checkpoint` succeeded on full disks | It fails | `TestCheckpointFailsOnFullDisks` |
| `ok-to-stop` approved a node with an expired certificate | It and `drain` refuse | `TestNodeWithAnExpiredCertificateIsNotSafeToStop` |
| No alert paged with every mount point empty: 0 of 0 partitions were dead | An empty service is `metadata_lost` | `TestEmptyMetadataServiceIsACriticalAlarm` |

The list alone left the last two open. **Cost:** a new cluster pages until its bootstrap.
