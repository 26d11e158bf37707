package sim

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// RunDuplicateSchedule is RunSchedule with copies of a node's directory that are started beside the running original.
func RunDuplicateSchedule(seed uint64, trace func(string)) ScheduleResult {
	s := newSchedule(seed, trace)
	if seed%4 < 2 {
		s.faults = s.faults[:1] // With few other faults, the original runs on.
	}
	s.faults = append(s.faults, (*schedule).startDuplicate)
	s.faultsEnd += s.Config.Settings.IsolationTimeout
	s.After(s.drawDuration(300*time.Millisecond, 2*time.Second), func() { s.startDuplicate(nil) })
	s.After(s.faultsEnd, s.killDuplicates)
	s.meta.onCommit = func() { s.lossyNode = s.Nodes[s.lossyNode.ID] }
	s.disableRedundantEvidence()
	return s.run(func() error { return nil })
}

// disableRedundantEvidence usually turns off remote marks and saved committed points, which reveal most short logs by themselves.
func (s *schedule) disableRedundantEvidence() {
	for _, assignment := range []string{"mark_holders=0", "progress_interval=1h"} {
		if s.random.IntN(4) != 0 {
			s.After(0, func() { s.setSettingsUntilStored([]string{assignment}) })
		}
	}
}

// startDuplicate starts a copy of the lying disk on another machine: a copy lacks what its original acknowledges later.
// The original, and often its peers, usually cannot reach the metadata service, so that the copy registers.
func (s *schedule) startDuplicate(*Node) {
	original := s.lossyNode
	if !original.IsRunning() || len(s.duplicates) > 1 {
		return
	}
	s.machines[original.ID].hasReplacedDisk = true
	duration, cutsPeers := s.drawDuration(0, 2*s.Config.Settings.IsolationTimeout), s.random.IntN(2) == 0
	for _, node := range s.Nodes {
		if (node == original || cutsPeers) && s.random.IntN(6) != 0 {
			node.metaCutEnd = min(s.now+duration, s.faultsEnd)
			s.countFault("silent cut from the metadata service", []any{node.Address(), node.metaCutEnd})
		}
	}
	if s.random.IntN(2) == 0 {
		original.DisconnectFromLeader()
	}
	if s.random.IntN(3) == 0 {
		s.approveDuring(duration)
	}
	s.runDuringFaults(s.drawPause(), func() {
		duplicate := s.StartCopy(original)
		duplicate.OnExit, s.duplicates = func() { s.restartLater(duplicate) }, append(s.duplicates, duplicate)
	})
}

func (s *schedule) killDuplicates() {
	for _, duplicate := range s.duplicates {
		duplicate.Kill()
	}
	s.duplicates = nil
}

func (c *Cluster) listMachines() []*Node { return append(slices.Clip(c.Nodes), c.duplicates...) }

// followRegistrations exchanges each duplicate whose run has registered with the element of Nodes that has its ID.
func (c *Cluster) followRegistrations() {
	for index, duplicate := range c.duplicates {
		if run := c.runs[c.GetState().GetNode(duplicate.ID).Address.Run]; run != nil && run.machine == duplicate {
			c.tracef("another machine has registered as %v", duplicate.Address())
			c.duplicates[index], c.Nodes[duplicate.ID] = c.Nodes[duplicate.ID], duplicate
		}
	}
}

// findPeer returns the machine at the address that the run knows for peer.
func (r *nodeRun) findPeer(peer model.NodeID) *Node {
	if known := r.cluster.runs[r.peerRuns[peer]]; known != nil && slices.Contains(r.cluster.duplicates, known.machine) {
		return known.machine
	}
	return r.cluster.Nodes[peer]
}
