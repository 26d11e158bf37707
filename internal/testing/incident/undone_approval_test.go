package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// startStaleCopyAlone leaves c as the only running node, and returns a write that it lacks.
func (s *scenario) startStaleCopyAlone() (lost *sim.Call) {
	s.dropReplica(s.c)
	lost = s.writeKey()
	s.waitForIdleDisks()
	s.cutPower(s.listNodesExcept(s.c)...)
	s.c.Start()
	s.Run(2 * s.Config.Settings.IsolationTimeout)
	return lost
}

// A proof of nine nodes tolerates one that is unheard, so an approval needs a second.
func TestProvenRebuildUndoesNoApproval(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9, Configure: disableMarks}, func(s *scenario) {
		lost, spare := s.startStaleCopyAlone(), s.listNodesExcept(s.a, s.b, s.c)[0]
		_, err := s.Approve(0, s.diagnosePartition(0).Loss.Token)
		require.ErrorContains(s.t, err, "too few nodes can store the approval")

		s.startNodes(spare)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.requireAbsent(lost)
		s.cutPower(spare) // The approval stays in force without its second holder.
		s.ElectLeader()
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.requireAbsent(lost)

		s.loseMetadata(s.c)
		s.requireProvenRebuild(s.c)
		s.restoreService()
		s.requireAbsent(lost)
	})
}

// The second node fails between the check of the approval and its commit.
func TestApprovalOfOneHolderIsNotServed(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 9, Configure: disableMarks}, map[string]bool{"returns": false, "rebuilt": true}, func(s *scenario, isRebuilt bool) {
		lost, spare := s.startStaleCopyAlone(), s.listNodesExcept(s.a, s.b, s.c)[0]
		s.startNodes(spare)
		token := s.diagnosePartition(0).Loss.Token
		s.Filter = func(_, to sim.Address, message wire.Message) sim.Fate {
			if _, isHold := message.(*wire.HoldRequest); isHold && to == spare.Address() && s.GetRecord(0).LastSeal().Approved {
				s.After(0, func() { s.cutPower(spare) })
				return sim.Drop
			}
			return sim.Deliver
		}
		_, _ = s.Approve(0, token)
		s.Filter = nil
		require.True(s.t, s.GetRecord(0).LastSeal().Approved)
		for range 2 {
			s.Run(2 * s.Config.Settings.IsolationTimeout)
			s.requireRefusal(s.c, lost.Key)
			require.Contains(s.t, s.getUnconfirmedCause(), "have stored the last approval")
			require.NotRegexp(s.t, "no evidence", s.listAlarms())
			s.ElectLeader()
		}
		if !isRebuilt {
			s.startNodes(spare)
			s.Run(2 * s.Config.Settings.IsolationTimeout)
			s.requireAbsent(lost)
			return
		}
		s.loseMetadata(s.c)
		s.requireProvenRebuild(s.c)
		require.Zero(s.t, s.restoreService(s.c))
		s.requireValues(lost)
	})
}

// The first node to start would get no assignment, and so would serve none of its other partitions.
func TestApprovalWithoutARunningNodeIsRefused(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9, Configure: disableMarks}, func(s *scenario) {
		write := s.writeKey()
		s.killNodes(s.Nodes...)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		_, err := s.Approve(0, s.diagnosePartition(0).Loss.Token)
		require.ErrorContains(s.t, err, "too few nodes can store the approval")
		s.startNodes(s.a)
		s.waitForReader(s.a)
		s.requireValues(write)
	})
}

// The approval of a block is confirmed while a is its lone reader. a and b then open alone, and a proof tolerates both.
func TestProvenRebuildUndoesNoDeletionOfABlock(t *testing.T) {
	variants := map[string]bool{"holders fail before the deletion": false, "holders fail at its commit": true}
	runVariants(t, sim.Options{Nodes: 7, Configure: keepEntriesInLog}, variants, func(s *scenario, failsAtCommit bool) {
		require.NoError(s.t, s.SetSettings("confirmation_quorum=4", "mark_holders=0", "replace_after=1h", "replace_lone_after=1h"))
		s.waitUntil("the quorum has risen", func() bool { return s.hasRaisedQuorum() && s.GetState().Roster.Former == nil })
		writes, others := s.writeTable(60), s.listNodesExcept(s.a, s.b, s.c)
		s.dropReplica(s.c)
		s.stopNodes(s.b)
		s.waitForReader(s.a)
		file := s.getManifest().Files[0]
		s.damageBlock(file, 0)
		require.Equal(s.t, wire.StatusDamaged, s.Get(writes[0].Key).Response.Status)
		s.Run(time.Second)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		if failsAtCommit {
			s.Filter = func(_, to sim.Address, message wire.Message) sim.Fate {
				if _, isHold := message.(*wire.HoldRequest); isHold && len(s.GetRecord(0).Deletions) > 0 && to != s.a.Address() && to != s.b.Address() {
					s.After(0, func() { s.cutPower(s.Nodes[to]) })
					return sim.Drop
				}
				return sim.Deliver
			}
		} else {
			s.cutPower(others...)
		}
		s.b.Start()
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		require.Equal(s.t, failsAtCommit, len(s.GetRecord(0).Deletions) > 0)
		require.False(s.t, s.Request(s.a.ID, wire.OperationGet, writes[0].Key).IsOK())
		s.Filter = nil
		s.loseMetadata(s.a, s.b)
		s.requireProvenRebuild(s.a, s.b)
		s.restoreService()
		s.requireValues(writes...)
	})
}

// a and b are no quorum, so the deletion waits. c completes the quorum, and has the block.
func TestCopyThatCompletesTheQuorumRepairsAnApprovedBlock(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 9, Configure: keepEntriesInLog}, map[string]bool{"intact copy": true, "spare": false}, func(s *scenario, isIntact bool) {
		require.NoError(s.t, s.SetSettings("mark_holders=0", "replace_after=1h", "replace_lone_after=1h"))
		writes, others := s.writeTable(60), s.listNodesExcept(s.a, s.b, s.c)
		s.dropReplica(s.c)
		s.loseBlock(0)
		s.cutPower(others...)
		s.Run(2 * s.Config.Settings.Lease)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Run(s.Config.Settings.IsolationTimeout)
		require.Equal(s.t, wire.StatusDamaged, s.Get(writes[0].Key).Response.Status)
		if isIntact {
			s.startNodes(s.c)
			s.Run(observationPeriod)
			s.requireValues(writes...)
		} else {
			s.startNodes(others[0])
			s.Run(observationPeriod)
			s.requireAbsent(writes[0])
		}
	})
}

// A slow store lengthens the primary's last attempt, during which the quorum is lost.
func TestQuorumThatIsLostDuringTheLastAttemptRepeatsIt(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9, Configure: keepEntriesInLog}, func(s *scenario) {
		require.NoError(s.t, s.SetSettings("mark_holders=0", "replace_after=1h", "replace_lone_after=1h"))
		writes, others := s.writeTable(60), s.listNodesExcept(s.a, s.b, s.c)
		s.dropReplica(s.c)
		s.loseBlock(0)
		require.NoError(s.t, s.SetSettings("archive="+string(sim.ArchiveURL)))
		s.Run(observationPeriod)
		loss := s.diagnosePartition(0).Loss
		s.approveLoss(0, loss)
		s.setStoreFate(sim.StoreIsSlow, 2*time.Second, selectAllRequests)
		s.cutPower(others...)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.Store.Filter = nil
		require.Equal(s.t, wire.StatusDamaged, s.Get(writes[0].Key).Response.Status)
		ballot := s.GetRecord(0).Ballot
		s.startNodes(s.c)
		s.Run(observationPeriod)
		s.requireValues(writes...)
		require.Equal(s.t, ballot, s.GetRecord(0).Ballot, "the primary has made no request that only a new ballot ends")
	})
}

// approveWithoutDeletion has a request the deletion of a block that only c has intact. The leader receives no such request until Filter is reset.
func (s *scenario) approveWithoutDeletion() (writes []*sim.Call) {
	require.NoError(s.t, s.SetSettings("mark_holders=0", "replace_after=1h", "replace_lone_after=1h"))
	writes = s.writeTable(60)
	s.dropReplica(s.c)
	s.loseBlock(0)
	s.dropChanges(s.a.Address(), wire.ChangeDeletion)
	s.approveLoss(0, s.diagnosePartition(0).Loss)
	s.Run(observationPeriod)
	return writes
}

// The primary has asked for the deletion with a quorum, and the leader cannot record it at once.
func TestDelayedDeletionDestroysNothing(t *testing.T) {
	postpone := func(s *scenario, returning *sim.Node) {
		s.Run(s.Config.Settings.IsolationTimeout)
		require.Empty(s.t, s.GetRecord(0).Deletions, "the leader records no deletion without a quorum")
		s.startNodes(returning)
	}
	delays := map[string]func(s *scenario, returning *sim.Node){
		"postponed": func(s *scenario, returning *sim.Node) {
			s.Filter = nil
			postpone(s, returning)
		},
		"received by the next leader": func(s *scenario, returning *sim.Node) {
			s.startNodes(returning)
			s.ElectLeader()
			s.Run(2 * s.Config.Settings.Lease)
			s.Filter = nil
		},
	}
	for name, isIntact := range map[string]bool{"intact copy": true, "spare": false} {
		t.Run(name, func(t *testing.T) {
			runVariants(t, sim.Options{Nodes: 9, Configure: keepEntriesInLog}, delays, func(s *scenario, delay func(*scenario, *sim.Node)) {
				others := s.listNodesExcept(s.a, s.b, s.c)
				writes := s.approveWithoutDeletion()
				s.cutPower(others...)
				s.Run(2 * s.Config.Settings.Lease)
				if isIntact {
					delay(s, s.c)
					s.Run(2 * observationPeriod)
					s.requireNoDestroyedKey(writes)
				} else {
					delay(s, others[0])
					s.waitUntil("the block is deleted", func() bool { return len(s.GetRecord(0).Deletions) > 0 })
					s.Run(observationPeriod)
					s.requireAbsent(writes[0])
				}
			})
		})
	}
}

// The flush that removes the block from the primary waits for the backup.
func TestDiagnosisCallsNoDeletedBlockRepairable(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9, Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.approveWithoutDeletion()
		require.Len(s.t, s.diagnosePartition(0).PendingBlocks, 1)
		s.Filter = nil
		interceptMessages(s, s.a.Address(), anyAddress, sim.Drop, func(reply *wire.BlockReply) bool { return reply.Count > 0 })
		s.waitUntil("the deletion is recorded", func() bool { return len(s.GetRecord(0).Deletions) > 0 })
		s.Run(quietPeriod)
		s.requireAbsent(writes[0])
		require.Empty(s.t, s.diagnosePartition(0).PendingBlocks)
	})
}

// A new leader knows that the nodes hold a deletion only from the entry that follows it.
func TestLoneSurvivorReadsAfterACrashThatFollowsADeletion(t *testing.T) {
	delays := map[string]time.Duration{"before the next entry": 0, "after it": 20 * time.Millisecond}
	runVariants(t, sim.Options{Nodes: 9, Partitions: 3, Configure: keepEntriesInLog}, delays, func(s *scenario, delay time.Duration) {
		survivor := s.Nodes[s.GetRecord(1).WriteSet[0].Node]
		require.Nil(s.t, s.GetRecord(0).FindCopy(survivor.ID))
		write := s.putKey(s.newKey(1))
		s.writeTable(60)
		s.loseBlock(0)
		_, err := s.Approve(0, s.diagnosePartition(0).Loss.Token)
		require.NoError(s.t, err)
		s.waitUntil("the block is deleted", func() bool { return len(s.GetRecord(0).Deletions) > 0 })
		s.Run(delay)
		s.killNodes(s.Nodes...)
		s.ElectLeader()
		survivor.Start()
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		if isServed := s.Request(survivor.ID, wire.OperationGet, write.Key).IsOK(); delay == 0 {
			knownbug.ExpectSymptom(s.t, 5105, !isServed, "a lone survivor serves no read of another partition")
		} else {
			require.True(s.t, isServed)
		}
		s.startNodes(s.listNodesExcept(survivor)...)
		s.waitUntilHealthy()
		s.requireValues(write)
	})
}

// Only c has the approval. The other disks are those of a cluster in which c was destroyed before any approval, and whose write
// must be kept. So the forced rebuild has the same evidence in both variants.
func TestForcedRebuildCannotTellWhetherALostDiskHadAnApproval(t *testing.T) {
	runVariants(t, sim.Options{Configure: disableMarks}, map[string]bool{"destroyed": false, "approved": true}, func(s *scenario, isApproved bool) {
		s.LeaveFaultModel()
		lost := s.startStaleCopyAlone()
		if isApproved {
			s.approveLoss(0, s.diagnosePartition(0).Loss)
			s.Run(2 * s.Config.Settings.IsolationTimeout)
			s.requireAbsent(lost)
		}
		s.loseMetadata(s.c)
		s.requireForcedRebuild(s.c)
		if s.restoreService(s.c); isApproved {
			knownbug.ExpectSymptom(s.t, 4305, s.Get(lost.Key).Response.Found, "a write returns after it has read as absent")
		} else {
			s.requireValues(lost)
		}
	})
}

// c has missed the approval of a block, and has its keys intact. a has the approval.
func TestForcedRebuildKeepsTheApprovedBlockOfAnyHeardDisk(t *testing.T) {
	type variant struct{ isHeard, returns, isRepeated bool }
	variants := map[string]variant{"heard": {isHeard: true}, "returns": {returns: true}, "repeated": {returns: true, isRepeated: true}, "lost": {}}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, variant variant) {
		s.LeaveFaultModel()
		writes := s.approveWithoutC(true)
		s.requireAbsent(writes[0])
		gone := []*sim.Node{s.b, s.a}
		if variant.isHeard {
			gone = gone[:1]
		}
		s.forceRebuildWithout(gone...)
		if variant.returns {
			s.startNodes(s.a)
			gone = gone[:1]
		}
		if variant.isRepeated {
			s.rebuildMetadata(gone...)
		}
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntil("the partition serves", func() bool { return s.isServing(gone) })
		s.Run(observationPeriod)
		if variant.isHeard || variant.returns {
			s.requireAbsent(writes[0])
			s.stopNodes(s.a)
			s.waitForReader(s.c)
			s.requireAbsent(writes[0])
		} else {
			knownbug.ExpectSymptom(s.t, 4305, s.Get(writes[0].Key).Response.Found, "a key of an approved block returns")
		}
		s.requireValues(writes[len(writes)-1])
	})
}
