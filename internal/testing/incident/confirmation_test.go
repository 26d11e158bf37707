package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/node/holder"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// requireEveryHolder leaves the metadata unconfirmed while one of three nodes is down, although the other two are a write set.
var requireEveryHolder = sim.Options{Configure: func(settings *config.Settings) { settings.ConfirmationQuorum, settings.MarkHolders = 3, 0 }}

func (s *scenario) listHeldLog(node *sim.Node) *wire.HeldLogListing {
	listing, err := holder.ListLog(node.Disk.FS())
	require.NoError(s.t, err)
	return listing
}

// holdsSnapshotAfter reports whether node has a snapshot after revision, and has lost nothing.
func (s *scenario) holdsSnapshotAfter(node *sim.Node, revision model.Revision) bool {
	listing := s.listHeldLog(node)
	return listing.Loss == "" && slices.ContainsFunc(listing.Snapshots, func(snapshot model.HeldSnapshot) bool { return snapshot.Revision.IsAfter(revision) })
}

func (s *scenario) getUnconfirmedCause() string {
	for _, condition := range s.GetLeader().GetStatus().Conditions {
		if condition.Kind == api.ConditionMetadataUnconfirmed {
			return condition.Cause
		}
	}
	return ""
}

// A busy leader tells its holders of a confirmation before the flush in which it applies that entry. The simulated one flushes
// after each event, so the script keeps an entry pending and edits the report.
func TestConfirmationOfAPendingEntryIsNoRollback(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		interceptMessages[*wire.HoldReply](s, s.b.Address(), sim.Meta, sim.Drop, nil)
		heartbeats := interceptMessages(s, s.a.Address(), sim.Meta, sim.Deliver, func(sent *wire.Heartbeat) bool {
			sent.Disk.Confirmed = sent.Disk.Held
			return sent.Disk.Confirmed.IsAfter(sent.Applied)
		})
		s.c.Kill()
		s.requireNever(observationPeriod, "a halt", s.IsHalted)
		require.True(s.t, heartbeats.hasMatched())
	})
}

func TestLeaderActsOnNoEntryBeforeItsHoldersHaveIt(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		replies := interceptMessages[*wire.HoldReply](s, s.b.Address(), sim.Meta, sim.Drop, nil)
		s.c.Kill()
		s.waitUntil("the drop is committed", func() bool { return len(s.getWriteSet()) == 2 })
		s.requireNever(3*time.Second, "the primary applies the drop, or loses its lease", func() bool {
			return len(s.a.GetReplica(0).GetRecord().WriteSet) == 2 || !s.a.HasLease()
		})
		s.ElectLeader()
		s.requireNever(3*time.Second, "the next leader sends the drop", func() bool { return len(s.a.GetReplica(0).GetRecord().WriteSet) == 2 })
		replies.fate = sim.Deliver
		s.waitForWriteSet(s.a, s.b)
		s.writeKey()
	})
}

func TestUnconfirmedWriteSetServesReadsAndCommitsNothing(t *testing.T) {
	runScript(t, requireEveryHolder, func(s *scenario) {
		earlier := s.writeKey()
		drain, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.DrainState, error)) { leader.Drain(getName(s.c), done) })
		require.NoError(s.t, err)
		require.Equal(s.t, []model.PartitionID{0}, drain.AtRisk)
		require.True(s.t, drain.LosesConfirmation)
		s.c.Pause()
		pending := s.sendWrite(s.a)
		s.waitUntil("the backup has the write", func() bool { return s.b.GetReplica(0).GetPrepared() > earlier.Response.Decree })
		s.c.Kill()
		s.waitForWriteSet(s.a, s.b)
		s.requireNever(observationPeriod, "the pending write is acknowledged", pending.IsOK)
		s.requireValues(earlier)
		refusal := s.Request(s.a.ID, wire.OperationSet, s.newKey(0)).Response
		require.Equal(s.t, wire.StatusTryAgain, refusal.Status)
		require.Contains(s.t, refusal.Detail, "confirm the metadata")
		require.Contains(s.t, s.getUnconfirmedCause(), "1 more, such as "+getName(s.c))

		s.c.Wipe()
		s.c.Start()
		s.waitUntil("the pending write is committed", func() bool { return s.a.GetReplica(0).GetCommitted().Decree > earlier.Response.Decree })
		s.verifyRecovery(0)
		require.Empty(s.t, s.getUnconfirmedCause())
	})
}

func TestUnconfirmedPrimaryTellsNoOutcome(t *testing.T) {
	runScript(t, requireEveryHolder, func(s *scenario) {
		interceptMessages[*wire.Replication](s, anyAddress, s.a.Address(), sim.Drop, nil)
		write := s.RouteWrite(wire.OperationSet, s.newKey(0), time.Minute)
		s.waitUntil("the backups have the write", func() bool {
			return min(s.b.GetReplica(0).GetPrepared(), s.c.GetReplica(0).GetPrepared()) > initialWriteCount
		})
		s.a.Kill()
		s.restoreNetwork()
		s.waitForWriteSet(s.b, s.c)
		s.requireNever(3*time.Second, "the retry gets its receipt", write.IsOK)
		s.a.Start()
		s.waitUntil("the retry gets its receipt", write.IsOK)
	})
}

// A rebuild must find the confirmation on every disk that has an acknowledged write.
func TestBackupAcknowledgesNothingBeforeItKnowsTheConfirmation(t *testing.T) {
	options := requireEveryHolder
	options.Nodes = 4
	runScript(t, options, func(s *scenario) {
		outsider := s.listNodesExcept(s.a, s.b, s.c)[0]
		s.killNodes(s.c, outsider)
		s.waitForWriteSet(s.a, s.b)
		s.Run(time.Second)
		assignments := interceptMessages[*wire.Assignment](s, sim.Meta, s.b.Address(), sim.Drop, nil)
		confirmation := interceptMessages(s, sim.Meta, s.a.Address(), sim.Deliver, func(assignment *wire.Assignment) bool { return !assignment.IsUnconfirmed })
		outsider.Start()
		s.waitUntil("the primary is confirmed", confirmation.hasMatched)
		s.Run(100 * time.Millisecond)
		write := s.sendWrite(s.a)
		s.requireNever(200*time.Millisecond, "the write is answered", func() bool { return write.Answered })
		assignments.fate = sim.Deliver
		s.waitUntil("the write is acknowledged", write.IsOK)
	})
}

func TestQuarterOfTheRacksRecoversWithoutAnOperator(t *testing.T) {
	options := sim.Options{Nodes: 24, Racks: 8, Partitions: 48, Configure: disableMarks}
	runScript(t, options, func(s *scenario) {
		write := s.writeKey()
		require.Positive(s.t, s.GetState().Roster.Current.RackCap)
		s.cutPower(s.Nodes...)
		s.ElectLeader()
		for _, first := range []*sim.Node{s.a, s.b} {
			s.Run(time.Second)
			s.startNodes(slices.DeleteFunc(slices.Clone(s.Nodes), func(node *sim.Node) bool { return node.ID%8 != first.ID%8 })...)
		}
		s.waitForWriteSet(s.a, s.b)
		s.requireValues(write, s.writeKey())
	})
}

func TestFullDisksConfirmAFailover(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		s.Run(fileCheckPeriod)
		for _, node := range s.Nodes {
			node.Disk.SetFreeBytes(new(int64))
		}
		s.c.Kill()
		for range 100 {
			require.NoError(s.t, s.SetSettings("replace_after=11m"))
			s.Run(200 * time.Millisecond)
		}
		s.waitUntil("the log is confirmed", func() bool { return s.GetLeader().GetConfirmed() == s.GetState().Applied })
	})
}

func TestRosterChangesInTwoEntries(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Configure: disableMarks}, func(s *scenario) {
		s.c.Kill()
		s.decommissionNode(s.c)
		s.waitUntil("the roster is joint", func() bool { return s.GetState().Roster.Former != nil })
		replies := interceptMessages[*wire.HoldReply](s, anyAddress, sim.Meta, sim.Drop, nil)
		s.ElectLeader()
		s.requireNever(3*time.Second, "the second entry precedes the confirmation of the first", func() bool { return s.GetState().Roster.Former == nil })
		joint := s.GetState().RosterRevision
		replies.fate = sim.Deliver
		s.Run(5 * time.Second)
		require.Equal(s.t, getNames(s.listNodesExcept(s.c)...), s.GetState().Roster.ListNames())
		for _, node := range s.listNodesExcept(s.c) {
			require.True(s.t, s.holdsSnapshotAfter(node, joint))
		}
	})
}

func TestDecommissionedNodeIsAHolderWhileItHasACopy(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Configure: disableMarks}, func(s *scenario) {
		s.killNodes(s.listNodesExcept(s.a, s.b, s.c)...)
		s.decommissionNode(s.b)
		s.Run(time.Second)
		s.dropReplica(s.c)
		s.writeKey()
	})
}

func TestQuorumRisesOnlyOnceEnoughNodesRun(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.dropReplica(s.c)
		s.Run(time.Second)
		require.NoError(s.t, s.SetSettings("confirmation_quorum=3"))
		s.Run(time.Second)
		require.Nil(s.t, s.GetState().Roster.Former)
		s.writeKey()
		s.c.Start()
		s.waitUntil("the quorum is 3", func() bool { return s.GetState().Roster.Current.Quorum == 3 })
	})
}

func TestDefaultQuorumRisesOnlyWhileAllNodesRun(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9, Configure: disableMarks}, func(s *scenario) {
		others := s.listNodesExcept(s.a, s.b, s.c)
		s.killNodes(others...)
		s.decommissionNode(others[0])
		s.Run(2 * time.Second)
		require.Equal(s.t, 2, s.GetState().Roster.Current.Quorum)
		s.recommissionNodes(others[:1])
		s.Run(time.Second)
		require.Len(s.t, s.GetState().Roster.Current.Nodes, 9)
		s.dropReplica(s.c)
		s.writeKey()
		s.startNodes(append(others[1:], s.c)...)
		s.requireNever(2*time.Second, "the quorum rises with 8 of 9 nodes", func() bool { return s.GetState().Roster.Current.Quorum > 2 })
		s.startNodes(others[0])
		s.waitUntil("the quorum is 3", func() bool { return s.GetState().Roster.Current.Quorum == 3 })
	})
}

// The operator may stop decommissioned nodes as soon as their last copy has moved.
func TestQuorumFallsBeforeDecommissionedNodesLoseTheirCopies(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9, Configure: disableMarks}, func(s *scenario) {
		s.killNodes(s.listNodesExcept(s.a, s.b, s.c)...)
		s.decommissionNode(s.c)
		s.Run(2 * time.Second)
		require.Contains(s.t, s.GetState().Roster.ListNames(), getName(s.c))
		s.dropReplica(s.c)
		s.writeKey()
	})
}

func TestReplacedOrDeletedHeldLogGetsASnapshot(t *testing.T) {
	runVariants(t, sim.Options{}, map[string]string{"disk": ".", "directory": holder.Directory}, func(s *scenario, deleted string) {
		s.Run(2 * time.Second)
		s.stopNodes(s.c)
		before := s.GetState().Applied
		s.writeTree(s.c, s.readTree(s.c).replaceSubtree(deleted, nil))
		s.c.Start()
		s.Run(3 * time.Second)
		require.True(s.t, s.holdsSnapshotAfter(s.c, before))
		s.verifyRecovery(0)
	})
}

func TestHolderOfAnUnappliedEntryHaltsARestoredService(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		s.Run(time.Second)
		length := s.GetLogLength()
		interceptMessages[*wire.Assignment](s, sim.Meta, s.b.Address(), sim.Drop, nil)
		require.NoError(s.t, s.SetSettings("replace_after=11m"))
		s.Run(100 * time.Millisecond)
		s.cutPower(s.Nodes...)
		s.restoreNetwork()
		s.RollBack(length)
		s.ElectLeader()
		s.b.Start()
		s.waitUntil("the service halts", func() bool { return s.GetState().Rollback != "" })
	})
}
