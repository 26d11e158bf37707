package incident

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// damageEarlierWrite cuts the power of a, b and c, and damages on nodes a write that the writes later follow.
func (s *scenario) damageEarlierWrite(nodes ...*sim.Node) (damaged *sim.Call, later []*sim.Call) {
	s.t.Helper()
	damaged, later = s.writeKey(), s.writeKeys(5)
	s.waitForIdleDisks()
	s.cutPower(s.a, s.b, s.c)
	for _, node := range nodes {
		s.damageFrame(node, damaged, fault.ModeFlip)
	}
	return damaged, later
}

func TestEntryThatIsDamagedOnEveryCopyLosesOnlyItself(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		damaged, later := s.damageEarlierWrite(s.a, s.b, s.c)
		s.startNodes(s.a, s.b, s.c)
		s.requireStaysDead()
		loss, decree := s.diagnosePartition(0).Loss, damaged.Response.Decree
		require.Equal(s.t, []model.DecreeRange{{First: decree, Last: decree}}, loss.ListDecreeRanges())
		require.Equal(s.t, []any{decree, decree, getReceipt(later[4])}, []any{loss.FirstDecree, loss.LastDecree, loss.BestCopy})
		require.Equal(s.t, []any{[]api.Text{api.Text(damaged.Key)}, true}, []any{loss.Keys, loss.HasAllKeys})

		s.approveLoss(0, loss)
		s.waitUntilHealthy()
		require.Empty(s.t, s.listQuarantine())
		// The replacement of the entry survives a restart, reaches an empty copy, and leaves no trace in a table.
		s.cutPower(s.a, s.b, s.c)
		s.c.Wipe()
		s.startNodes(s.a, s.b, s.c)
		s.waitUntilHealthy()
		s.requireAbsent(damaged)
		s.runTask(wire.TaskCheckpoint)
		s.requireAbsent(damaged)
		s.requireValues(later...)
		s.verifyRecovery(1)
	})
}

func TestCopyThatReturnsWithAnApprovedEntryQuarantinesIt(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		damaged, later := s.damageEarlierWrite(s.a, s.b)
		s.startNodes(s.a, s.b)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitForWriteSet(s.a, s.b)
		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.stopNodes(s.a, s.b)
		s.waitForReader(s.c)
		s.requireAbsent(damaged)
		s.requireValues(later...)
		s.cutPower(s.c)
		s.startNodes(s.c)
		s.requireQuarantine(s.c, damaged)
	})
}

// b is empty and assembles from c alone, which has the entry intact and knows nothing of the approval.
func TestDonorThatMissedTheApprovalDoesNotReviveTheEntry(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		damaged, later := s.damageEarlierWrite(s.a)
		s.b.Wipe()
		interceptMessages[*wire.FenceReply](s, s.c.Address(), sim.Meta, sim.Drop, nil)
		s.startNodes(s.a, s.b, s.c)
		s.cutFromMeta(s.c)
		s.Run(2 * observationPeriod)
		interceptMessages(s, s.a.Address(), s.b.Address(), sim.Drop, hasEntries)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntil("b has the history", func() bool { return s.b.GetReplica(0).GetPrepared() == later[4].Response.Decree })
		entries, _ := s.b.GetReplica(0).GetEntries()
		require.Equal(s.t, model.EntryLost, entries[damaged.Response.Decree-1].Kind)
	})
}

func TestHistoryNamesTheDonorOfEachEntryAndBlock(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.writeTable(20)
		s.SetValueSize(8)
		first, later := s.damageEarlierWrite(s.a)
		s.damageFrame(s.b, later[2], fault.ModeFlip)
		s.damageSector(s.b, s.listSectors(s.b, "tables")[1], fault.ModeFlip)
		s.startNodes(s.a, s.b)
		s.waitForWriteSet(s.a, s.b)
		s.runTask(wire.TaskScrub)
		s.Run(observationPeriod)
		s.ElectLeader()
		var actual []string
		for _, donation := range s.GetLeader().GetHistory(0).Donations {
			actual = append(actual, fmt.Sprintf("%s to %s: %s", donation.Donor, donation.Receiver, donation.Data))
		}
		require.Len(s.t, actual, 3)
		require.Subset(s.t, actual, []string{
			fmt.Sprintf("%s to %s: decrees %d to %[3]d", getName(s.b), getName(s.a), first.Response.Decree),
			fmt.Sprintf("%s to %s: decrees %d to %[3]d", getName(s.a), getName(s.b), later[2].Response.Decree),
		})
		require.Regexp(s.t, fmt.Sprintf(`%s to %s: blocks 1 to 1 of [\d-]+`, getName(s.a), getName(s.b)), fmt.Sprint(actual))
	})
}

func saveProgressEachSecond(settings *config.Settings) {
	keepEntriesInLog(settings)
	settings.ProgressInterval, settings.MarkHolders = time.Second, 0
}

// writeSteadily writes about 20 keys a second to node, for duration. It returns the acknowledged writes.
func (s *scenario) writeSteadily(node *sim.Node, duration time.Duration) (writes []*sim.Call) {
	for end := s.Now() + duration; s.Now() < end; {
		writes = append(writes, s.sendWrite(node))
		s.Run(50 * time.Millisecond)
	}
	return slices.DeleteFunc(writes, func(write *sim.Call) bool { return !write.IsOK() })
}

func TestReportSeparatesCertainLikelyAndProvenEnds(t *testing.T) {
	runScript(t, sim.Options{Configure: saveProgressEachSecond}, func(s *scenario) {
		s.dropReplica(s.c)
		writes := s.writeSteadily(s.a, 3500*time.Millisecond)
		last := writes[len(writes)-1]
		_, silentAt := last.GetWallTimes()
		s.cutPower(s.a, s.b)
		s.startNodes(s.c)
		loss := s.requireUnproven(s.a, s.b).Loss
		require.LessOrEqual(s.t, loss.CommittedThrough, last.Response.Decree)
		require.InDelta(s.t, float64(last.Response.Decree), float64(loss.LikelyLastDecree), 6)
		require.WithinRange(s.t, loss.LikelyToTime, silentAt, silentAt.Add(time.Second))

		s.Run(3 * s.Config.Settings.IsolationTimeout)
		s.ElectLeader()
		s.Run(observationPeriod)
		require.WithinDuration(s.t, loss.ToTime, s.diagnosePartition(0).Loss.ToTime, time.Second, "a new leader keeps the time window")
	})
}

// The write set is silent twice. The first silence has ended, so it says nothing about the second.
func TestTimeWindowCoversAWriteSetThatIsOnlyCutOff(t *testing.T) {
	runScript(t, sim.Options{Configure: saveProgressEachSecond}, func(s *scenario) {
		cutWriteSet := func() {
			for _, node := range s.Nodes {
				s.cutFromMeta(node)
			}
		}
		cutWriteSet()
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.ElectLeader()
		s.Heal()
		s.Run(observationPeriod)
		s.waitUntilHealthy()

		cutWriteSet()
		s.Run(2 * observationPeriod)
		loss := s.diagnosePartition(0).Loss
		s.Run(time.Second)
		writes := s.writeSteadily(s.getServer(), 2*time.Second)
		_, answeredAt := writes[len(writes)-1].GetWallTimes()
		require.WithinRange(s.t, loss.ToTime, answeredAt, answeredAt.Add(time.Second))
	})
}

func TestCleanStopOfAMemberEndsTheTimeWindow(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		_, answeredAt := s.writeKey().GetWallTimes()
		s.Run(quietPeriod) // The leader's clock drifts.
		interceptMessages[*wire.FenceReply](s, anyAddress, sim.Meta, sim.Drop, nil)
		s.stopNodes(s.a, s.b, s.c)
		s.Run(observationPeriod)
		loss := s.diagnosePartition(0).Loss
		require.Equal(s.t, recovery.SourceDecreeLimit, loss.LastDecreeSource)
		require.WithinRange(s.t, loss.ToTime, answeredAt, answeredAt.Add(time.Second))
	})
}
