package incident

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// missSummarizedDeletions has C miss more deletions than a record keeps exactly, and then be the only copy.
func (s *scenario) missSummarizedDeletions(hasTables bool) (damagedCount int) {
	s.SetValueSize(4096)
	var writes []*sim.Call
	for index := range 800 {
		writes = append(writes, s.putKey(fmt.Sprintf("%-*d", model.MaxKeySize, 1000+index)))
	}
	if hasTables {
		s.flushAllEntries()
	}
	s.dropReplica(s.c)
	s.flushAllEntries()
	for block := range int64(190) {
		s.zeroBlockOfNewestTable(4 * block)
	}
	require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
	s.approveLostBlocks()
	s.Run(20 * time.Second)
	require.True(s.t, s.GetRecord(0).Deletions[0].IsSummary())

	// C becomes the primary before it gets an answer.
	s.ElectLeader()
	replyCount := 0
	interceptMessages(s, sim.Meta, s.c.Address(), sim.Drop, func(*wire.DeletionReply) bool {
		if !s.GetRecord(0).Sealed {
			replyCount++
		}
		return replyCount <= 2
	})
	return s.requireNoWrongAnswerFromC(writes)
}

func TestCopyBehindASummaryOfDeletionsServesEveryIntactKey(t *testing.T) {
	t.Parallel()
	for _, hasTables := range []bool{false, true} {
		runScenario(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
			require.Zero(s.t, s.missSummarizedDeletions(hasTables), "hasTables=%v", hasTables)
			require.Nil(s.t, s.diagnosePartition(0).Loss)
		})
	}
}

// At cluster version 3 only the destroyed disks knew the deleted keys, so the range must answer DAMAGED and have a report.
func TestCopyBehindASummaryOfDeletionsAnswersNothingWrong(t *testing.T) {
	t.Parallel()
	runScenario(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		interceptMessages(s, sim.Meta, anyAddress, sim.Deliver, func(reply *wire.DeletionReply) bool {
			reply.Deletion, reply.PageData = nil, nil // The metadata of that version has no more than the record.
			return false
		})
		require.Positive(s.t, s.missSummarizedDeletions(false))
		require.NotNil(s.t, s.diagnosePartition(0).Loss)
	})
}

// requireNoWrongAnswerFromC destroys A and B, and approves C, which has missed their deletions. It counts the intact keys
// that answer DAMAGED.
func (s *scenario) requireNoWrongAnswerFromC(writes []*sim.Call) (damagedCount int) {
	s.t.Helper()
	present, absent := s.splitByPresence(writes)

	s.RequireReadableSafeKeys()
	s.a.Wipe()
	s.b.Wipe()
	s.startNodes(s.a, s.b, s.c)
	s.requireStaysDead()
	diagnosis := s.diagnosePartition(0)
	require.Contains(s.t, diagnosis.Reason, "would answer DAMAGED")
	s.approveLoss(0, diagnosis.Loss)
	s.waitUntilHealthy()
	s.waitUntil("C has every deletion", func() bool { return !s.c.GetReplica(0).GetDeletions().IsFetching() })
	s.Run(2 * observationPeriod)
	for _, write := range absent {
		require.False(s.t, s.Get(write.Key).Response.Found)
	}
	readable := slices.DeleteFunc(slices.Clone(present), func(write *sim.Call) bool {
		return s.Get(write.Key).Response.Status == wire.StatusDamaged
	})
	s.requireValues(readable...)
	require.NotEmpty(s.t, s.listQuarantine())
	return len(present) - len(readable)
}

// C has the writes of the damaged table only in its log, so it lacks the filter that tells the deleted keys.
func TestCopyWithoutTheTableOfADeletionAnswersNothingWrong(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(200)
		for index := 0; index < len(writes); index += 10 {
			writes[index] = s.putKey(writes[index].Key)
		}
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.writeTable(0)
		s.damageBlock(s.getManifest().Files[0], 1)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.approveLostBlocks()
		require.Zero(s.t, s.requireNoWrongAnswerFromC(writes))
	})
}

// C has missed the writes of the damaged table, whose block spans many keys of C's own table.
func TestCopyThatPredatesTheTableOfADeletionLosesOnlyItsKeys(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(400)
		s.waitUntil("C has the table", func() bool { return !s.c.GetReplica(0).GetManifest().IsEmpty() })
		s.dropReplica(s.c)
		for index := 0; index < len(writes); index += 20 {
			s.putKey(writes[index].Key)
		}
		s.writeTable(0)
		s.damageBlock(s.getManifest().Files[0], 1)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.approveLostBlocks()
		require.NotEmpty(s.t, s.GetRecord(0).Deletions[0].KeySets[0].Filter)
		present, absent := s.splitByPresence(writes)
		require.NotEmpty(s.t, absent)

		s.continueFromC()
		s.requireValues(present...)
		s.requireNoValue(absent[0], false)
		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		s.waitUntil("the deletion is applied", func() bool { return s.getManifest().DeletionSequence == 1 })
		s.requireValues(present...)
		s.requireAbsent(absent...)
		require.Nil(s.t, s.diagnosePartition(0).Loss)
	})
}
