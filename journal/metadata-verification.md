# Verifying the confirmed metadata log

The design's proof covered confirmation and the proven rebuild. Unconfirmed assignments, leases, forced and repeated rebuilds were only argued.
The former rebuild had 129 tests that asserted which disks its heuristics took for images, or expected a known bug.

## Options

| Option | Result |
| --- | --- |
| Port each test | Rejected. Most assertions named state that no longer exists, and each test tried one order of returns |
| Histories × return paths, with one oracle | Chosen. 44 histories run with every node heard, and with either group of nodes returning at five points after a forced rebuild |
| One Spin model of everything | Not tried: `confirmation.pml` alone exceeds 500 MB with five nodes, a roster change and two rebuilds, and `reports.pml` with four entries and two decrees |
| Two Spin models | Chosen. 9 bounds, the largest 1,684,060 states, and a counterexample for each of 18 guards, in 16 s on 4 cores |

The oracle reads each written key from every node that believes that it serves it, before each step of the operator and after the last. An answer must be the
last acknowledged value, unless a report that was approved after that write has its receipt. It is suspended only under U1, from a second branch of writes until a rebuild has heard of it.

## Holes in the design

| Hole | Rule | Found by |
| --- | --- | --- |
| A forced rebuild hears the lineage through revision 100, but a partition's record only from 20. A record at 50 has taken writes under a ballot inside the lineage, and its copies are not foreign | The report also covers the ballots after the kept record | Review; Spin `LATER_BALLOTS` |
| A second forced rebuild keeps a record that the first never reached, while the first still excuses its fork | The report starts from that fork too | Review; Spin `INHERITED_FORK` |
| Two forced rebuilds excuse each other, so a proof could drop the branch in service | Another forced rebuild always contradicts a proof | Review |
| A node applies an unconfirmed entry that it does not hold, and a proof that hears it undoes its reads | It holds the entries first. If it cannot, there is no proof | Review; rollback seed 2901 for the second half |
| A restored leader confirms its first entry with the first stale nodes | Holders get nothing until the nodes could have contradicted it | Review |
| An unheard lone reader under an unconfirmed entry still has its lease after a proof | The rebuild waits for that lease | Rollback seed 2053. The review had wrongly dismissed leases as part of U1 |
| An unheard upgrade has a higher tie-breaker than the forced rebuild, and halts it | A forced rebuild skips epochs | The test of row 400 |

## Bugs in the first implementation

| Bug | Found by |
| --- | --- |
| A node that a forced rebuild had not heard counted as another disk in the next one | Intact histories |
| The leader compared a disk's old revisions with its new lineage, and halted right after a forced rebuild | Forked histories |
| A limit request from before a rebuild outranked all later ones, because indexes restart. The partition stayed at its decree limit | Rollback seed 2198 |
| A repeated rebuild had lost a returned node's confirmed revision, and the marks of two rolled-back witnesses. Each lost a write that a direct proof kept | Outdated histories |
| The fix of the first bug let a proof hear a log that its node knew to be short | A surviving mutant |
| Members that were restored to just after a forced rebuild did not halt. The disks' lineages gave a fork before that rebuild, which then excused the lost entries of its own epoch | Rollback seed 20888, by the monitor of confirmations |
| Returned copies with higher ballots never assembled after a second, proven rebuild | Intact histories |

The seeds are those of the code at that time. The monitor was wrong twice: a lone reader may repeat receipts of confirmed records, and a primary may send,
in the batch of an unconfirmed assignment, receipts that it had committed before.

Four of the first 16 mutants survived these tests, because another guard covered each scenario. Three needed sharper scripts. The fourth removed the ballots after the kept
record from a report: in those scripts the decree range covers such writes anyway, since a real approval skips decrees, whereas `reports.pml` lets it reuse them.

Removing the check of heard confirmed revisions from `confirmation.pml` gave no counterexample in three bounds, so it is no guard there. It matters under U1 and U2.

## What is weaker than before

- Without a proof every partition needs an approval, where the former rebuild proved those whose copies were all heard.
- A gone node's return alone no longer resumes a partition: the operator repeats the rebuild.
- Writes under replaced members that follow an approval fall under its open report (U4). They formerly stopped the partition again, if the clocks were right.
- A disk that has applied an unconfirmed entry which a rebuild then lacks is no witness, although it is intact. That can cost an approval after a proof.
- If both branches have confirmed entries and only one has writes, a forced rebuild may keep the other. The writes are then in the report and in quarantine. They were formerly kept.
- A gone node that has the epoch of an interrupted forced rebuild halts a later, proven one when it returns (rollback seed 969). The next rebuild is proven too.

## Former tests

The histories are in `internal/testing/incident/metadata_{intact,outdated,forked}_histories_test.go`. Numbers are rows of the former known issues. Tests that kept their names are
omitted. Row 98 has `TestAnyHolderOfALostEntryHaltsRestoredMembers`, 220 `TestConfirmedSealOfALyingLoneReaderSurvivesARebuild`, and 280 `TestRemovedNodesCostARebuildNoProof`.

| Former tests | Replacement |
| --- | --- |
| `Incident59GoneNodesMayHoldALaterHistory`, `Incident59ApprovalOfClusterVersion2IsKnownAfterTheUpgrade`, `Incident59WronglyNamedNodesBringTheLaterHistory` | Intact: partition moved by an approval |
| `RebuildNeedsNoRecordOfANewCopy`, `ReturnedDiskConfirmsTheDisksThatOnlyItCouldExpose`, `Incident59WronglyNamedNodeIsAWitnessAgain`, `SecondRebuildResumesNoSuspendedPartition` | Intact: healthy cluster (491) |
| `RecommissionedNodesMayHoldALaterHistory` | Intact: partition moved to recommissioned nodes |
| `RebuildHearsTheIntactDiskOfADroppedNode` | Intact: dropped node restarted often |
| `RebuildHearsADroppedNodeThatRestartedOnAFullDisk` | Intact: dropped node restarted on a full disk |
| `RebuildHearsADroppedNodeAfterACrashLoop` | Intact: dropped node in a crash loop |
| `RebuildTakesAnIntactDiskWithoutARevisionForAnImage`, `RebuildHearsADiskWhoseLaterRegistrationsWereLost` | Intact: runs without an assignment; `TestRollbackSchedules` without its two excuses (256) |
| `RebuildHearsOftenRestartedPeersOfANodeThatWasOff`, `StaleReturnedDiskStopsNoPartition` | Intact: peers of a stale node restarted often |
| `RebuildHearsAnIntactDiskWhoseSubstituteWasDropped`, `RebuildAcceptsADiskThatHasResumedItsGeneration`, `RebuildAcceptsAResumedDiskWhoseSubstituteHasRestarted`, `StalePeerNamesAnEarlierRunOfASubstitute` | Intact: disk resumed after a substitute (365) |
| `StalePeerFromBeforeTheUpgradeExposesIntactDisks` | Intact: stale node from before the upgrade (214) |
| `RebuildHearsAReplacedDiskThatSharesNoLeaderWithAStalePeer`, `StaleNodeExposesAReplacedDiskWhosePeerLostALeadership` | Intact: replaced disk whose peer has trimmed its log (492) |
| `StaleNodeExposesPeersThatWereAllReplaced` | Intact: all peers of a stale node replaced (492) |
| `StaleNodeWithoutCopiesExposesNoReplacedDisk` | Intact: disk replaced beside a stale spare |
| `RebuildHearsARestoredDiskThatHasRejoined`, `RebuildHearsADiskThatWasReplacedBeforeTheBackup` | Intact: image rejoined as a new generation |
| `RebuildHearsAShortLogThatWasReplacedBeforeTheBackup` | Intact: short log rejoined as a new generation |
| `ReplacedDisksOfAnUncontradictedServiceAreHeard` | Intact: spares wiped |
| `GoneNodeWithHigherTermsReturnsAsAStaleCopy` | Intact: lone reader of later terms |
| `RebuildTakesNoImageAsAWitness`, `ImagesThatReturnAfterARebuildAreNoWitnesses`, `ReturnedDiskDisprovesTheImagesThatWereHeard`, `ReturnedImageLacksTheRunOfTheHaltedService` | Outdated: images of two members |
| `SecondRebuildReportsTheWritesThatGoneImagesLack`, `RebuildProvesNothingFromDisksThatOnlyAGoneNodeCouldExpose`, `ReturnedImageLacksTheRunThatAnEarlierReturnedDiskKnew`, `ReturnedImageLacksTheRunOfAnApprovedPartition` | Outdated: images that only another partition exposes |
| `ReportCoversAnImageThatAnEarlierRebuildHeard`, `ApprovalAfterAnEarlierRebuildCoversItsImages`, `ReturnedDiskStopsThePartitionsThatImagesHaveProven` | Outdated: images whose other peers were off; `TestProofFromTwoRolledBackHoldersLastsUntilTheThirdReturns` |
| `RebuildFindsImagesOfAnotherGeneration` | Outdated: images of an earlier generation, and of a later one. Forked: images registered |
| `ReturnedImagesFromBeforeAnEarlierRebuildAreNoWitnesses` | Outdated: images from before a rebuild |
| `RebuildFindsImagesOfTheCurrentRunsByTheirBallot`, `RebuildFindsImagesOfTheLastRunsByTheirMissingCommits`, `ReturnedDiskExposesImagesByTheirMissingBallot`, `ReturnedDiskShowsAGrantThatImagesOfTheCurrentRunsLack`, `ReturnedImageOfTheCurrentRunLacksItsGrant` | Outdated: images of the current runs |
| `RelocationOnAReturnedDiskStopsAProvenPartition` | Outdated: images from before a move by an approval |
| `RebuildFindsAnImageByItsMissingRun`, `RebuildFindsTheImageOfADroppedNode`, `ReturnedDiskExposesTheImageOfADroppedNode`, `ReturnedImageOfADroppedNodeStaysUnheard`, `EarlierRebuildErasesTheRunThatExposesAnImage`, `SecondRebuildKnowsTheRunThatTheFirstHaltedServiceRegistered`, `ReturnedDiskExposesAnImageByItsMissingRun` | Outdated: image of a dropped node; `TestNodeThatMissedARebuildCausesNoFurtherReport` requires that an image costs the proof |
| `ExposedImageDoesNotStopAnApprovedPartition` | Outdated: image without the raised decree limit |
| `RebuildPrefersTheHistoryToARestampedRecord` | Forked: former members reopened |
| `RebuildUndoesTheSealOfAStaleCopy`, `ReturnedDiskDoesNotImposeTheSealOfAStaleCopy`, `ReturnedDisksUndoTheSealOfAStaleCopy` | Forked: stale lone reader; `TestProvenRebuildUndoesTheUnconfirmedSealOfAStaleCopy` |
| `RebuildReportsTheWritesOfASecondBranch`, `ReturnedDiskWithASecondBranchGetsALossReport` | Forked: writes on both branches; `TestForcedRebuildKeepsTheNamedBranchAndQuarantinesTheOther` |
| `RebuildFindsALostBranchThatLooksStale` | Forked: common seal pruned |
| `RebuildFindsADroppedImageThatARestoredServiceHasRegistered`, `RebuildOnEmptiedMembersFindsImagesWithLaterRevisions`, `ReturnedDiskExposesImagesWithLaterRevisions`, `ReturnedImagesWithLaterRevisionsStayUnheard`, `ImageThatKeepsRunningIsNoWitnessOfItsOldData` | Forked: images registered |
| `RebuildFindsImagesThatListOnlyRunsOfTheRestoredBranch`, `ReturnedDiskExposesImagesThatListOnlyRunsOfTheRestoredBranch`, `ReturnedImagesThatListOnlyRunsOfTheRestoredBranchStayUnheard` | Forked: images restarted often |
| `WipedDisksThatARestoredServiceRegistersAreNotHeard`, `RebuildFindsImagesWithAGenerationOfTheRestoredBranch`, `RebuildFindsDisksThatReplacedARunOfBothBranches` | Forked: images, and empty disks, refilled from a stale copy |
| `RebuildFindsShortLogsThatARestoredServiceReplaced`, `SecondRebuildForgetsTheReplacementOfAShortLog` | Forked: short logs refilled from a stale copy (533) |
| `WritesOfARestoredBranchHideALossFromItsReport` | Forked: decrees reused, and decrees of the common ballot reused (531) |
| `RestoredDefinitionHidesNoRelocation`, `RemovedNodesMayHoldALaterHistory` | Forked: removed nodes took over |
| `RebuildFindsImagesFromBeforeTheUpgrade`, `ReturnedDiskWithAnUnheardUpgradeStopsTheProvenPartitions`, `NewLeaderCompletesTheReportsOfAnUnheardUpgrade` | Forked: only the lost branch upgraded. Outdated: images from before the upgrade |
| `RebuildFindsImagesThatTheRestoredServiceHasUpgraded` | Forked: only the restored branch upgraded |
| `ImagesWhoseHeardPeersWereOffServeUntilTheGoneNodeReturns`, `ReturnedDiskOfVersion2StopsNoPartition`, `ReturnedDiskExposesNoImagesToAServiceOfVersion2` | `TestImagesWhoseHeardPeersWereOffDoNotServeWithoutAnApproval`. Forked: neither branch upgraded (185, 215) |
| `ReturnedDiskWithAHeardUpgradeStopsNoPartition`, `UnheardUpgradeStopsIntactPartitions`, `UnheardUpgradeNeedsNoSecondApprovalAfterAFurtherRebuild` | `TestNodeWithAnUnconfirmedUpgradeStopsNothingWhenItReturns` (400) |
| `SecondRebuildWithoutTheImagesHidesTheirLoss` | `TestSecondRebuildWithoutTheImagesHidesNoLoss` (482) |
| `Incident59ApprovalAfterARebuildVoidsTheHistoryOfGoneNodes` | `TestIncident59ReportCoversAMoveThatOnlyGoneNodesRecorded` |
| `Incident59RebuildWaitsForTheNodesOfEveryFile`, `Incident59TwoGoneNodesCostOnlyTheirOwnPartitions` | `TestProofToleratesUnheardNodesUpToItsLimit`: the roster, not a file, names the nodes to hear |
| `SecondRebuildWithoutAWitnessOfTheFirst`, `NodesOfAnUnseenRebuildReturnBeforeTheApproval`, `ReportCoversAnUnseenRebuildWithHigherTerms`, `ReportCoversAnApprovalAfterARebuildThatHeardEveryNode`, `SecondRebuildReportsTheDecreesAboveTheFirstApproval` | `TestReportCoversTheWritesAfterAnUnheardRebuild` |
| `ArchiveWithHigherTermsCallsForAnotherRebuild` | `archive_fork_test.go`, which uses the archive's lineage |
| `RebuildsAtTheSameClockReadingShareTerms` | `TestRebuildsOfDisjointNodesAtOneClockReadingIssueDifferentReceipts` |
| `StaleNodeCostsALaterImageASecondApproval` | `TestNodeThatMissedARebuildCausesNoFurtherReport` (532) |
| `ClocksThatJumpBackRepeatAnApproval` | `TestClocksThatJumpBackRepeatNoApproval` (511) |
| `RunLostByOneLyingDiskStopsCompletePartitions` | `TestRunLostByOneLyingDiskCostsNoApproval` (512) |
| `UnacknowledgedWriteOfAGonePrimaryStopsItsPartition`, `SecondRebuildReportsAnUnacknowledgedWriteOfAGonePrimary` | `TestUnacknowledgedWriteOfAGonePrimaryNeedsNoSecondApproval` (510, 513) |
| `RebuildKeepsTheApprovalOfALeaderWithASlowClock`, `CorrectionOfALeadersFastClockKeepsTheOrderOfSeals` | `TestProvenRebuildKeepsAnApprovalWhateverTheClocksRead` (473) |
| `RebuildKeepsASealThatHasInheritedAnApprovalOfVersion2`, `RebuildKeepsASealThatHasInheritedAnApproval` | `TestProvenRebuildRevivesNoVoidedWrite` (472) |
| `RefusedWriteSurvivesAnApprovalAfterARebuild` | `TestRefusedWriteSurvivesOnlyAForcedRebuildThatReportsItsDecree` (255) |
| `RebuildFindsNoSecondBranchInAMemberThatLacksItsNewRecord` | `TestProofSurvivesOneLyingHolder` |
| `UnheardNodeThatKeepsRunningIsHeardInTheNextRebuild` | `TestUnheardNodeThatKeepsRunningIsAWitnessOfLaterWriteSets` |
| `ApprovalOfALeaderWithAFastClockCoversNoLaterWrite`, `SlowClockHidesTheWritesThatFollowAnApproval` | `TestWritesUnderReplacedMembersMatchTheReportWhateverTheClocksRead` |
| `HeardDiskReportsTheWritesThatFollowAnApproval`, `HeardRunReportsTheWritesThatFollowAnApproval` | `TestHeardNodesDisputeTheReplacedMembers` |
| `UnloggedCommitAfterAnApprovalIsReported`, `SecondRebuildReportsTheWritesThatFollowAnApproval`, `ReturnedDiskReportsTheWritesThatFollowAnApproval`, `ReturnedApprovalCoversNoLaterWriteOfTheHeardDisks`, `SecondRebuildPrefersLaterWritesToAnApprovalWithoutWrites` | `TestBranchOfReplacedMembersHidesNoLoss` |
| `RebuildKeepsTheBranchThatHasPrunedTheCommonSeal` | `TestRebuildKeepsTheWritesOfReplacedMembersBeforeAnApproval` |
| `Incident59LoneReaderFollowsItsRelocation`, `Incident59RelocationWaitsForAQuorumOfNodes`, `Incident59LowerQuorumNeedsTheFormerOne`, `Incident59EmptyPartitionThatMovesWithoutAnApprovalIsARelocation` | None: confirmation replaces relocations. `confirmation_test.go` and the monitor cover it |
| `DiskWithAnUnheardUpgradeWaitsForAnOutdatedProgram`, `DisksWithAnUnheardUpgradeDonateIfNoPartitionIsProven`, `ApprovalIsRefusedWhileADiskWithAnUnheardUpgradeCannotRegister` | None: a rebuild yields version 4, so no registration is deferred |
