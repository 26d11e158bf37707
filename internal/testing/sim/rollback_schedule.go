package sim

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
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

// VoidedWitnessCoverage counts the rollback schedules in which an intact disk has lost its generation for an omitted entry, or has
// applied an unconfirmed one that it could not hold. They permit an approval, which is known bug 2601.
const VoidedWitnessCoverage = "intact disk that an unconfirmed entry keeps from a proof"

// rollbackSchedule is a schedule whose metadata log repeatedly loses entries.
type rollbackSchedule struct {
	*schedule
	// revisions holds the revision of each entry of the metadata log, as the nodes see it.
	revisions []model.Revision
	// isLossy permits faults that destroy a proof.
	isLossy bool
	// goneNodes lists the nodes that the operator has named as gone.
	goneNodes []*Node
	// generations holds those of the nodes as of the last commit.
	generations map[model.NodeID]model.Generation
	// isRebuilt is set from a rebuild until the next rollback.
	isRebuilt bool
}

// RunRollbackSchedule is RunSchedule with several rollbacks of the metadata log, most of them short, and an operator who
// rebuilds it amid the faults. Of the monitors it has only that of confirmations: the others need a single history of records.
func RunRollbackSchedule(seed uint64, trace func(string)) ScheduleResult {
	s := &rollbackSchedule{schedule: newSchedule(seed, trace), generations: map[model.NodeID]model.Generation{}}
	s.revisions, s.faults = make([]model.Revision, s.GetLogLength()), nil
	for range 2 + s.random.IntN(4) {
		s.faults = append(s.faults, losslessFaults[s.random.IntN(len(losslessFaults))])
	}
	if s.isLossy = s.random.IntN(3) == 0; s.isLossy {
		s.faults = append(s.faults, lossyFaults[s.random.IntN(len(lossyFaults))], lossyFaults[s.random.IntN(len(lossyFaults))])
	}
	// A rebuild needs a disk with the definition.
	s.retainedNode = s.Nodes[(int(s.lossyNode.ID)+1)%len(s.Nodes)]
	s.meta.electionEntryCount, s.meta.onCommit = 2, s.observeCommit
	s.listReports = func(partition model.PartitionID) []api.Loss { return s.checker.partitions[partition].reports }
	return s.runWithFaults(func() {
		s.RunUntil(operatorTimeout, s.IsHealthy)
		s.disableRedundantEvidence()
		if s.options.Version == 0 && s.random.IntN(2) == 0 {
			s.checkError(s.SetSettings("confirmation_quorum=3")) // A proof then tolerates one gone node.
		}
		if s.options.Version != 0 && s.random.IntN(2) == 0 {
			s.After(s.drawDuration(0, 8*time.Second), s.finalizeUpgrade)
		}
		s.runFaultPhase(s.drawDuration(time.Second, 5*time.Second))
		for range 1 + s.random.IntN(4) {
			s.runRound()
		}
		s.finishRebuild()
	}, func() error { return nil })
}

// runRound rolls the log back, and runs faults while the operator rebuilds it, possibly without one node.
func (s *rollbackSchedule) runRound() {
	mayAbandon := s.isLossy || s.GetState().Definition != nil && s.GetState().Definition.Settings.ConfirmationQuorum > model.MinQuorum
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
		s.goneNodes, s.machines[node.ID].wasUnheard = append(s.goneNodes, node), s.isLossy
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

// observeCommit notes the intact disks that start a new generation by design: those that a forced rebuild has not heard, and those of
// gone nodes that do so for a revision that a rebuild has lost. It requires that a rebuilt service does not halt.
func (s *rollbackSchedule) observeCommit() {
	s.revisions = append(s.revisions, s.GetState().Applied)
	kind, isRebuild := s.findRebuildKind()
	if s.isRebuilt = s.isRebuilt || isRebuild; s.isRebuilt && s.IsHalted() {
		s.failf("the service halts after a rebuild: %s", s.GetState().Rollback)
	}
	for _, node := range s.Nodes {
		stored := s.GetState().GetNode(node.ID)
		isUnheard := isRebuild && kind == model.LeadershipForcedRebuild && stored.Address.Run == 0
		isVoided := stored.ForeignRevision != nil && slices.Contains(s.goneNodes, node) && stored.Generation != s.generations[node.ID]
		if s.generations[node.ID] = stored.Generation; isUnheard || isVoided {
			s.machines[node.ID].hasReplacedDisk = true
			if !isUnheard {
				s.Coverage[VoidedWitnessCoverage] = 1
			}
		}
	}
}

// mayLackProof reports whether no entry was ever confirmed, or a fault may have destroyed the proof. Otherwise the operator never passes --force.
func (s *rollbackSchedule) mayLackProof() bool {
	return s.confirmations.lastConfirmed == nil || s.confirmations.hasUnheldAssignment || slices.ContainsFunc(s.machines, machineTruth.mayBeUnheard)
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
	s.ElectLeader()
	s.delaySomeNodes()
	if !s.RunUntil(operatorTimeout, s.IsHalted) {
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

// mayBeUnheard reports whether the machine's disk may have lost data, or was left out of a rebuild.
func (t machineTruth) mayBeUnheard() bool {
	return t.hasReplacedDisk || t.hasDamagedLog || t.wasUnheard
}

// abandonNode kills or isolates node for up to duration, and returns its name. The operator may approve losses meanwhile.
func (s *schedule) abandonNode(node *Node, duration time.Duration) string {
	s.countFault("node named as gone", node.Address())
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

// startRebuild is an operator who runs `meta rebuild`.
func (s *rollbackSchedule) startRebuild(gone []string) {
	s.meta.ignoredErr = meta.ErrRolledBack
	defer func() { s.meta.ignoredErr = nil }()
	request := api.MetaRebuildRequest{Gone: gone}
	StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.MetaRebuild, error)) {
		if request.Force = s.mayLackProof(); s.confirmations.hasUnheldAssignment {
			s.Coverage[VoidedWitnessCoverage] = 1
		}
		leader.RestoreMetadata(request, done)
	}, func(result api.MetaRebuild, err error) {
		s.tracef("meta rebuild without %v: %+v, %v", gone, result, err)
	})
}

// finishRebuild rebuilds the metadata if the service is still halted, and recommissions every node.
func (s *rollbackSchedule) finishRebuild() {
	var names []string
	for _, node := range s.Nodes {
		names = append(names, node.Address().String())
	}
	for round := 0; round == 0 || round < settleRoundCount && s.IsHalted(); round++ {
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
