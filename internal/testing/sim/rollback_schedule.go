package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// These keys of Coverage count the two excuses for known bug 256, in which a rebuild asks for an approval over intact disks.
const (
	falseImageSymptom   = "known bug 256: intact disk taken for an image"
	unstoredSealSymptom = "known bug 256: stop over an unstored seal"
)

// losslessFaults lists faults after which a rebuild of the metadata must need no approval.
var losslessFaults = []func(*schedule, *Node){
	(*schedule).killNode, (*schedule).stopNode, (*schedule).cutPower, (*schedule).cutPowerDuringIO, (*schedule).pauseNode,
	(*schedule).isolateNode, (*schedule).cutOneWay, (*schedule).cutFromMeta, (*schedule).cutFromNodes, (*schedule).slowDisk,
	(*schedule).stallDisk, (*schedule).fillDisk, (*schedule).dropMessages, (*schedule).drainNode, (*schedule).recommissionNode,
	(*schedule).replaceLeader, (*schedule).pauseLeader, (*schedule).runOperatorCommand, (*schedule).changeSettings,
	(*schedule).failIO, (*schedule).denyAccess, (*schedule).exhaustDescriptors, (*schedule).slowLink, (*schedule).replaceLogFiles,
	(*schedule).decommissionNode, (*schedule).shiftWallClock, (*schedule).disturbMessageType, (*schedule).changeHolderCount,
}

// lossyFaults lists the faults that a third of the rollback schedules add.
var lossyFaults = []func(*schedule, *Node){
	(*schedule).approveLoss, (*schedule).approveLoss, (*schedule).wipeNode, (*schedule).cutPowerOfMany, (*schedule).loseSyncedWrites,
	(*schedule).damageLog, (*schedule).loseBlock,
}

// rollbackSchedule is a schedule whose metadata log repeatedly loses entries.
type rollbackSchedule struct {
	*schedule
	// revisions holds the revision of each entry of the metadata log, as the nodes see it.
	revisions []model.Revision
	// termOffset is that of the last entry. A rebuild raises it.
	termOffset uint64
	// isRebuilt is set from a rebuild that supersedes every earlier revision until the next rollback.
	isRebuilt bool
	// hasSkippedTerms is set once a rebuild may have had an unheard node.
	hasSkippedTerms bool
	// registeredRuns holds the runs that were registered at the last entry, by node.
	registeredRuns map[*Node]model.RunID
}

// RunRollbackSchedule is RunSchedule with several rollbacks of the metadata log, most of them short, and an operator who
// rebuilds it amid the faults. It has no monitor, which needs a single history of records.
func RunRollbackSchedule(seed uint64, trace func(string)) ScheduleResult {
	s := &rollbackSchedule{schedule: newSchedule(seed, trace), registeredRuns: make(map[*Node]model.RunID)}
	s.revisions, s.faults = make([]model.Revision, s.GetLogLength()), nil
	for range 2 + s.random.IntN(4) {
		s.faults = append(s.faults, losslessFaults[s.random.IntN(len(losslessFaults))])
	}
	isLossy := s.random.IntN(3) == 0
	if isLossy {
		s.faults = append(s.faults, lossyFaults[s.random.IntN(len(lossyFaults))], lossyFaults[s.random.IntN(len(lossyFaults))])
	}
	// Without any disk that knows the earlier terms and decrees, a rebuild starts a new cluster.
	s.retainedNode = s.Nodes[(int(s.lossyNode.ID)+1)%len(s.Nodes)]
	s.meta.electionEntryCount, s.meta.onCommit = 2, s.observeCommit
	s.listReports = func(partition model.PartitionID) []api.Loss { return s.checker.partitions[partition].reports }
	return s.runWithFaults(func() {
		s.RunUntil(operatorTimeout, s.IsHealthy)
		s.disableRedundantEvidence()
		if s.options.Version != 0 && s.random.IntN(2) == 0 {
			s.After(s.drawDuration(0, 8*time.Second), s.finalizeUpgrade)
		}
		s.runFaultPhase(s.drawDuration(time.Second, 5*time.Second))
		for range 1 + s.random.IntN(4) {
			s.runRound(isLossy)
		}
		s.finishRebuild()
	}, func() error { return nil })
}

// runRound rolls the log back, and runs faults while the operator rebuilds it, with mayAbandon possibly without one node.
func (s *rollbackSchedule) runRound(mayAbandon bool) {
	node := s.drawNode()
	abandons := mayAbandon && node != s.retainedNode && s.random.IntN(2) == 0
	if s.random.IntN(3) == 0 {
		s.advanceAlone(node)
	}
	s.rollBackLog()
	duration, gone := s.drawPause()+s.drawPause()+s.drawPause(), []string(nil)
	if abandons {
		duration += s.drawDuration(0, 2*s.Config.Settings.IsolationTimeout)
		s.faultsEnd = s.now + duration
		gone = []string{s.abandonNode(node, duration)}
	}
	s.After(s.drawPause(), func() { s.rebuildRepeatedly(gone) })
	s.runFaultPhase(duration)
}

// advanceAlone lets only node see the last entries, which may have much higher terms.
func (s *rollbackSchedule) advanceAlone(node *Node) {
	s.startAllNodes()
	for _, other := range s.Nodes {
		other.Kill()
	}
	for range 1 + 8*s.random.IntN(2) {
		s.ElectLeader()
	}
	node.Start()
	s.Run(s.drawDuration(300*time.Millisecond, 800*time.Millisecond))
}

func (s *rollbackSchedule) observeCommit() {
	state := s.GetState()
	s.revisions = append(s.revisions, state.Applied)
	if state.TermOffset > s.termOffset {
		s.tracef("the metadata is rebuilt")
		s.Coverage["metadata rebuild"]++
		s.forgetLostDecisions()
		s.checkUnheardNodes()
		s.findUnstoredSeals()
		// A node that two rebuilds do not hear can have seen the terms of the first, which the second then reuses.
		s.isRebuilt = !s.hasSkippedTerms
		s.hasSkippedTerms = slices.ContainsFunc(s.machines, machineTruth.mayBeUnheard)
	}
	if s.isRebuilt && state.Rollback != "" {
		s.failf("the service halts after a rebuild: %s", state.Rollback)
	}
	s.observeState()
}

func (s *rollbackSchedule) observeState() {
	s.termOffset = s.GetState().TermOffset
	for _, node := range s.Nodes {
		s.registeredRuns[node] = s.GetState().GetNode(node.ID).Address.Run
	}
}

// checkUnheardNodes requires that a rebuild keeps the generation of each intact disk, unless that has no entry, like a
// replaced disk, or may resemble an image (known bug 256).
func (s *rollbackSchedule) checkUnheardNodes() {
	for _, node := range s.Nodes {
		stored, truth := s.GetState().GetNode(node.ID), &s.machines[node.ID]
		if node.lastDump == nil || stored.Generation == node.lastDump.Generation && stored.Generation != 0 || truth.mayBeUnheard() {
			continue
		}
		hasEntry := len(node.lastDump.Records) > 0
		if hasEntry && s.mayResembleImage(node) {
			s.Coverage[falseImageSymptom]++
		} else if hasEntry {
			s.failf("the rebuild does not hear the intact disk of %v", node.Address())
		}
		truth.wasUnheard = true
	}
}

// findUnstoredSeals leaves only the check of the clients' history, if the rebuild has stopped a partition over a seal that no
// member of the sealed write set has stored. It cannot tell that seal from one of a restored service (known bug 256).
func (s *rollbackSchedule) findUnstoredSeals() {
	records := s.listDumpedRecords(s.Nodes...)
	for _, earlier := range records {
		isLater := func(record *model.Record) bool {
			return record.Partition == earlier.Partition && record.Ballot > earlier.Ballot
		}
		hasLater := func(member model.Member) bool {
			return slices.ContainsFunc(s.listDumpedRecords(s.Nodes[member.Node]), isLater)
		}
		isUnstored := len(earlier.WriteSet) > 0 && slices.ContainsFunc(records, isLater) && !slices.ContainsFunc(earlier.WriteSet, hasLater)
		if isUnstored && s.GetRecord(earlier.Partition).IsStopped() {
			s.Coverage[unstoredSealSymptom]++
			s.LeaveFaultModel()
		}
	}
}

func (s *rollbackSchedule) listDumpedRecords(nodes ...*Node) (records []*model.Record) {
	for _, node := range nodes {
		if node.lastDump != nil {
			records = append(records, node.lastDump.Records...)
		}
	}
	return records
}

// mayResembleImage reports whether the last dump of node lacks a revision that an ended run has reported, a record in
// which it is a member, or the run that the halted service has registered.
func (s *rollbackSchedule) mayResembleImage(node *Node) bool {
	member := model.Member{Node: node.ID, Generation: node.lastDump.Generation}
	for _, record := range s.listDumpedRecords(s.Nodes...) {
		if slices.Contains(record.WriteSet, member) && record.Revision.IsAfter(node.lastDump.Newest) {
			return true
		}
	}
	for _, run := range s.runs {
		if run.machine == node && run.ended && run.reportedRevision.IsAfter(node.lastDump.Newest) {
			return true
		}
	}
	return s.registeredRuns[node] != 0 && !slices.Contains(node.lastDump.Runs, s.registeredRuns[node])
}

// startAllNodes ends the faults, and leaves every node running and reachable.
func (s *rollbackSchedule) startAllNodes() {
	s.endFaults(func() {})
	for _, node := range s.Nodes {
		s.machines[node.ID].needsRestart, s.machines[node.ID].losesPowerOnExit = false, false
		if node.IsRunning() && node.run.node.IsStopping() {
			node.Kill()
		}
		s.startOrAcceptLostFiles(node)
		node.Start()
	}
}

// rollBackLog removes the last entries of the metadata log, at least one of which a node has seen. The service must halt.
// Every node is reachable, because a rollback that only an absent node could contradict is outside the fault model.
func (s *rollbackSchedule) rollBackLog() {
	s.DeposeLeader(0)
	s.startAllNodes()
	seenCount, hasSeenAny := 0, false
	for _, revision := range s.listSeenRevisions() {
		if revision.Index > 0 {
			seenCount, hasSeenAny = max(seenCount, 1+slices.Index(s.revisions, revision)), true
		}
	}
	if !hasSeenAny {
		s.ElectLeader()
		return
	}
	lengths := []int{0, s.random.IntN(max(seenCount, 1)), seenCount - 1, seenCount - 1 - s.random.IntN(4)}
	length := max(0, lengths[s.random.IntN(len(lengths))])
	s.tracef("the nodes have seen %d of %d metadata entries", seenCount, s.GetLogLength())
	s.RollBack(length)
	s.revisions, s.isRebuilt = s.revisions[:length], false
	s.observeState()
	for index, partition := range s.GetState().Partitions {
		s.checker.partitions[index].epoch = partition.Record.Epoch
	}
	s.ElectLeader()
	s.delaySomeNodes()
	if !s.RunUntil(operatorTimeout, func() bool { return s.GetState().Rollback != "" }) {
		s.failf("the service has lost an entry that a node has seen, and does not halt")
	}
}

// delaySomeNodes holds their first messages to the leader, for less time than that waits for a contradiction.
func (s *rollbackSchedule) delaySomeNodes() {
	delayedMask := s.random.IntN(1 << len(s.Nodes))
	s.Filter = func(from, to Address, _ wire.Message) Fate {
		if to == Meta && delayedMask>>from&1 != 0 {
			return Hold
		}
		return Deliver
	}
	for range s.random.IntN(5) {
		s.sendRequests(2)
		s.Run(s.drawDuration(0, 50*time.Millisecond))
	}
	s.Filter = nil
	s.Release()
}

// listSeenRevisions returns the revisions in the running nodes' heartbeats and records.
func (s *rollbackSchedule) listSeenRevisions() (revisions []model.Revision) {
	for _, node := range s.Nodes {
		if node.IsRunning() {
			revisions = append(revisions, node.run.reportedRevision)
			for _, record := range node.run.node.GetView(nil).Dump.Records {
				revisions = append(revisions, record.Revision)
			}
		}
	}
	return revisions
}

// forgetLostDecisions removes the seals that the metadata no longer has. Had one taken effect, the clients' history shows that.
func (s *rollbackSchedule) forgetLostDecisions() {
	for index, partition := range s.GetState().Partitions {
		truth, fence := &s.checker.partitions[index], partition.Record.LastSeal().Fence
		for entry := range s.clients.observed {
			if entry.partition == partition.Record.Partition && partition.Record.IsSuspended() {
				fence = max(fence, entry.ballot) // That ballot has followed its seal, which an unheard disk may have had.
			}
		}
		if isLost := func(stored decision) bool { return stored.fence > fence }; slices.ContainsFunc(truth.decisions, isLost) {
			truth.decisions = slices.DeleteFunc(truth.decisions, isLost)
			// An assembler has committed the lost seal, which may include unacknowledged entries.
			settled := max(truth.highestAcknowledged, partition.Record.LastSeal().Position.Decree)
			maps.DeleteFunc(truth.committed, func(decree model.Decree, _ model.Digest) bool { return decree > settled })
		}
		if partition.Record.IsSuspended() {
			s.checker.approvedKeys.absences = nil // Only unheard disks may know the approval that made a key absent.
		}
	}
}

// mayBeUnheard reports whether the machine's disk may have lost data, or was left out of a rebuild.
func (t machineTruth) mayBeUnheard() bool {
	return t.hasReplacedDisk || t.hasDamagedLog || t.wasUnheard
}

// abandonNode kills or isolates node for up to duration, and returns its name. The operator may approve losses meanwhile.
func (s *schedule) abandonNode(node *Node, duration time.Duration) string {
	s.countFault("node named as gone", node.Address())
	s.machines[node.ID].wasUnheard = true
	if s.random.IntN(2) == 0 {
		node.Kill()
	} else {
		s.Isolate(node.Address())
	}
	if s.random.IntN(2) == 0 {
		s.approveDuring(duration)
	}
	return node.Address().String()
}

func (s *rollbackSchedule) rebuildRepeatedly(gone []string) {
	if s.now < s.faultsEnd {
		s.startRebuild(gone)
		s.runDuringFaults(100*time.Millisecond+s.drawPause(), func() { s.rebuildRepeatedly(gone) })
	}
}

// startRebuild is an operator who runs `meta rebuild`, and repeats it with the nodes as gone whose disks have no definition.
func (s *rollbackSchedule) startRebuild(gone []string) {
	s.meta.ignoredErr = meta.ErrRolledBack
	defer func() { s.meta.ignoredErr = nil }()
	StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.MetaRebuild, error)) {
		leader.RestoreMetadata(api.MetaRebuildRequest{Gone: gone}, done)
	}, func(result api.MetaRebuild, err error) {
		s.tracef("meta rebuild without %v: %+v, %v", gone, result, err)
		var empty []string
		for _, node := range s.Nodes {
			name := node.Address().String()
			if err != nil && strings.Contains(err.Error(), "check their mounts") && strings.Contains(err.Error(), name) && node.lastDump.Definition == nil {
				empty = append(empty, name)
			}
		}
		if len(empty) > 0 {
			s.After(0, func() { s.startRebuild(append(empty, gone...)) })
		}
	})
}

// finishRebuild rebuilds the metadata if the service is still halted, and recommissions the nodes that were named as gone.
func (s *rollbackSchedule) finishRebuild() {
	var names []string
	for _, node := range s.Nodes {
		names = append(names, node.Address().String())
	}
	for round := 0; round == 0 || round < settleRoundCount && s.GetState().Rollback != ""; round++ {
		if s.startAllNodes(); s.meta.leader == nil {
			s.ElectLeader()
		}
		s.startRebuild(nil)
		s.Run(time.Second)
	}
	_, err := RunCommand(s.Cluster, func(leader *meta.Leader, done func(struct{}, error)) {
		leader.Recommission(names, func(err error) { done(struct{}{}, err) })
	})
	s.checkError(err)
}
