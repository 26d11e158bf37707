package sim

import (
	"reflect"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// machineTruth is what really happened to one machine.
type machineTruth struct {
	// hasReplacedDisk is set once the disk was wiped or restored, or lied.
	hasReplacedDisk bool
	// hasDamagedLog and hasDamagedTables are set by bad sectors.
	hasDamagedLog, hasDamagedTables bool
	hasFailedSync                   bool
	// losesPowerOnExit is set while a power cut is to interrupt the next I/O.
	losesPowerOnExit bool
	needsRestart     bool
	wasUnheard       bool
	// image is a copy of the disk, taken in the run imageRun.
	image    *fault.Image
	imageRun model.RunID
	// backups lists the images that can be restored repeatedly, oldest first.
	backups []*backup
}

// faultKinds is the fault model. Each element injects one fault, about node if it concerns one.
var faultKinds = []func(*schedule, *Node){
	(*schedule).killNode, (*schedule).stopNode, (*schedule).cutPower, (*schedule).cutPowerOfMany, (*schedule).cutPowerDuringIO,
	(*schedule).loseSyncedWrites, (*schedule).wipeNode, (*schedule).restoreImage, (*schedule).pauseNode,
	(*schedule).isolateNode, (*schedule).cutOneWay, (*schedule).cutFromMeta, (*schedule).cutFromNodes,
	(*schedule).loseQuorum, (*schedule).slowDisk, (*schedule).slowLink, (*schedule).pauseRepeatedly,
	(*schedule).damageLog, (*schedule).damageTables, (*schedule).failIO, (*schedule).fillDisk, (*schedule).cutPowerOnSend,
	(*schedule).dropMessages, (*schedule).stallDisk, (*schedule).drainNode, (*schedule).decommissionNode, (*schedule).shiftWallClock,
	(*schedule).replaceLeader, (*schedule).pauseLeader, (*schedule).approveLoss, (*schedule).runOperatorCommand, (*schedule).changeRebuild,
	(*schedule).changeSettings, (*schedule).startOnEmptyDisk, (*schedule).recommissionNode, (*schedule).loseBlock,
	(*schedule).failFileSync, (*schedule).evictCache, (*schedule).denyAccess, (*schedule).exhaustDescriptors,
	(*schedule).overloadNodes, (*schedule).disturbMessageType,
	(*schedule).leaveLoneSurvivor, (*schedule).changeHolderCount, (*schedule).replaceLogFiles,
}

func (s *schedule) restartLater(node *Node) {
	s.runDuringFaults(s.drawPause()*time.Duration(1+s.random.IntN(2)), func() {
		node.Start()
		if !node.IsRunning() {
			s.restartLater(node)
		}
	})
}

func (s *schedule) handleExit(node *Node) {
	if s.machines[node.ID].losesPowerOnExit {
		s.cutPower(node)
	} else {
		s.restartLater(node)
	}
}

func (s *schedule) killNode(node *Node) {
	node.Kill()
	s.restartLater(node)
}

func (s *schedule) stopNode(node *Node) { node.Stop() }

func (s *schedule) applyPowerCut(node *Node, loseSynced time.Duration) {
	s.machines[node.ID].losesPowerOnExit = false
	node.CutPower(fault.PowerCut{Torn: s.random.IntN(2) == 0, LoseSynced: loseSynced, Seed: s.random.Uint64()})
	s.restartLater(node)
}

func (s *schedule) cutPower(node *Node) { s.applyPowerCut(node, 0) }

// cutPowerOfMany is the power event. The lying disk may be among its victims.
func (s *schedule) cutPowerOfMany(spared *Node) {
	if s.random.IntN(2) == 0 {
		spared = nil
	}
	for _, node := range s.Nodes {
		switch {
		case node == spared:
		case node == s.lossyNode && s.random.IntN(2) == 0:
			s.loseSyncedWrites(node)
		default:
			s.cutPower(node)
		}
	}
}

func (s *schedule) cutPowerDuringIO(node *Node) {
	node.Start()
	s.countFault("power cut during I/O", node.Address())
	s.machines[node.ID].losesPowerOnExit, s.machines[node.ID].needsRestart = true, true
	node.Disk.FailFromMutation(1 + s.random.IntN(12))
	s.sendRequests(2)
}

// cutPowerOnSend cuts the power of node, or of all nodes, just after it has next promised something: in an
// acknowledgement, in evidence, in a change request or in a registration.
func (s *schedule) cutPowerOnSend(node *Node) {
	s.countFault("power cut at a promise", node.Address())
	s.addTrigger(transitionPromise, node, func(*Node) {
		s.cutPower(node)
		if s.random.IntN(2) == 0 {
			s.cutPowerOfMany(node)
		}
	})
}

// disturbMessageType loses or reorders, for a while, messages of one type that node sends or is sent.
func (s *schedule) disturbMessageType(node *Node) {
	samples := [...]wire.Message{&wire.Assignment{}, &wire.Assignment{}, &wire.Fence{}, &wire.FenceReply{}, &wire.Replication{}}
	messageType, fate := reflect.TypeOf(samples[s.random.IntN(len(samples))]), [...]Fate{Drop, Reorder}[s.random.IntN(2)]
	s.countFault("loss or reordering of one message type", []any{node.Address(), messageType, fate})
	end := s.now + 2*s.drawPause()
	s.Filter = func(from, to Address, message wire.Message) Fate {
		if s.now < end && (from == node.Address() || to == node.Address()) && !s.isBlocked(from, to) &&
			reflect.TypeOf(message) == messageType && s.random.IntN(2) == 0 {
			return fate
		}
		return Deliver
	}
}

// dropMessages loses single messages for a while, without breaking their connections.
func (s *schedule) dropMessages(*Node) {
	s.countFault("single message loss", "")
	end := s.now + s.drawPause()
	s.Filter = func(Address, Address, wire.Message) Fate {
		if s.now < end && s.random.IntN(8) == 0 {
			return Drop
		}
		return Deliver
	}
}

func (s *schedule) loseSyncedWrites(*Node) {
	s.machines[s.lossyNode.ID].hasReplacedDisk = true
	s.applyPowerCut(s.lossyNode, 1+s.drawPause())
}

func (s *schedule) wipeNode(node *Node) {
	if node == s.retainedNode {
		return
	}
	s.machines[node.ID].hasReplacedDisk = true
	node.Wipe()
	s.restartLater(node)
}

// restoreImage takes an image of a disk, and later restores it. Unless a later run has registered meanwhile,
// that is a lying disk.
func (s *schedule) restoreImage(node *Node) {
	truth := &s.machines[node.ID]
	if truth.image == nil && node.run != nil && s.GetState().GetNode(node.ID).Address.Run == node.run.id {
		truth.image, truth.imageRun = new(node.Disk.Snapshot()), node.run.id
		s.runDuringFaults(s.drawPause(), func() { s.restoreImage(node) })
	} else if truth.image != nil && (node == s.lossyNode || !s.isResumableRun(node, truth.imageRun)) {
		node.Restore(*truth.image)
		truth.image, truth.hasReplacedDisk = nil, true
		s.restartLater(node)
	}
}

// isResumableRun reports whether run is the last one of a generation of node, so that its disk is taken as current.
func (s *schedule) isResumableRun(node *Node, run model.RunID) bool {
	stored := s.GetState().GetNode(node.ID)
	return stored.Address.Run == run || slices.ContainsFunc(stored.FormerDisks, func(disk metastate.FormerDisk) bool {
		return disk.LastRun == run
	})
}

func (s *schedule) pauseNode(node *Node) {
	node.Pause()
	s.runDuringFaults(2*s.drawPause(), func() {
		node.Resume()
		s.sendRequests(2)
	})
}

func (s *schedule) healLater() {
	s.runDuringFaults(3*s.drawPause(), func() {
		if s.random.IntN(2) == 0 {
			s.BreakStalledLinks()
		}
		s.Heal()
	})
}

func (s *schedule) isolateNode(node *Node) {
	s.Isolate(node.Address())
	s.healLater()
}

func (s *schedule) cutOneWay(node *Node) {
	ends := [2]Address{node.Address(), Address(s.random.IntN(len(s.Nodes)+1) - 1)}
	first := s.random.IntN(2)
	s.Block(ends[first], ends[1-first])
	s.healLater()
}

// cutFromMeta leaves some nodes connected to each other but not to the metadata service.
func (s *schedule) cutFromMeta(spared *Node) {
	for _, node := range s.Nodes {
		if node != spared && s.random.IntN(4) != 0 {
			s.Block(Meta, node.Address())
			s.Block(node.Address(), Meta)
		}
	}
	s.healLater()
}

func (s *schedule) drainNode(node *Node) {
	s.countFault("drain", node.Address())
	s.machines[node.ID].needsRestart = true
	StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.DrainState, error)) {
		leader.Drain(node.Address().String(), done)
	}, func(api.DrainState, error) {})
	s.runDuringFaults(s.drawPause(), node.Stop)
}

// decommissionNode declares a node gone, although it may run on or return. Three nodes always remain.
func (s *schedule) decommissionNode(node *Node) {
	if s.decommissionCount+model.ReplicaCount < len(s.Nodes) {
		s.countFault("decommission", node.Address())
		s.decommissionCount++
		StartCommand(s.Cluster, func(leader *meta.Leader, done func(struct{}, error)) {
			leader.Decommission([]string{node.Address().String()}, func(err error) { done(struct{}{}, err) })
		}, func(struct{}, error) {})
	}
}

// changeRebuild pauses or resumes the rebuild, and sets a rate that is slow enough for faults to interrupt copies.
func (s *schedule) changeRebuild(*Node) {
	change := api.RebuildChange{Paused: new(s.random.IntN(3) == 0), FixedRate: new(int64(s.random.IntN(2)) << 16)}
	s.countFault("rebuild change", *change.Paused)
	StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.RebuildStatus, error)) {
		leader.SetRebuild(change, done)
	}, func(api.RebuildStatus, error) {})
}

func (s *schedule) shiftWallClock(node *Node) {
	limit := [...]time.Duration{time.Hour, 365 * 24 * time.Hour}[s.random.IntN(2)] // The second makes the periodic scrub due.
	shifts := [...]func(time.Duration){node.ShiftWallClock, node.ShiftWallClock, s.ShiftLeaderWallClock, s.ShiftAllWallClocks}
	shifts[s.random.IntN(len(shifts))](s.drawDuration(-limit, limit))
}

func (s *schedule) replaceLeader(*Node) {
	s.DeposeLeader(s.drawPause() * time.Duration(s.random.IntN(2)))
	s.runDuringFaults(s.drawPause(), s.ElectLeader)
}

func (s *schedule) pauseLeader(*Node) {
	s.PauseLeader(s.drawPause())
	if s.random.IntN(2) == 0 {
		s.DeposeLeader(4 * time.Second)
		s.runDuringFaults(s.drawPause(), s.ElectLeader)
	}
}

// approveLoss is an operator who approves, after a pause, whatever a diagnosis reports.
func (s *schedule) approveLoss(*Node) {
	StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.Diagnosis, error)) {
		leader.Diagnose(nil, done)
	}, func(diagnosis api.Diagnosis, _ error) {
		s.recordShownReports(&diagnosis)
		for _, partition := range slices.DeleteFunc(diagnosis.Partitions, func(p api.PartitionDiagnosis) bool { return p.Loss == nil }) {
			s.runDuringFaults(s.drawPause()/4, func() {
				s.checker.approvedTokens = append(s.checker.approvedTokens, partition.Loss.Token)
				s.handleTransition(transitionApprovalRequest, s.drawNode())
				StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.Recovery, error)) {
					leader.Approve(partition.ID, partition.Loss.Token, "operator", done)
				}, func(api.Recovery, error) {})
			})
		}
	})
}

func (s *schedule) runOperatorCommand(*Node) {
	if choice := s.random.IntN(3); choice == 0 {
		StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.Recovery, error)) {
			leader.Recover(nil, done)
		}, func(api.Recovery, error) {})
	} else {
		kind, id := [...]wire.TaskKind{1: wire.TaskCheckpoint, 2: wire.TaskScrub}[choice], s.random.Uint64()
		StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.TaskState, error)) {
			leader.PollTask(kind, id, done)
		}, func(api.TaskState, error) {})
	}
}
