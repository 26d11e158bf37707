package incident

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/feed"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// readFeed waits until consumer is current, and takes its events.
func (s *scenario) readFeed(consumer *sim.FeedConsumer) (events []string) {
	s.t.Helper()
	s.waitUntil("the feed is current", consumer.IsCurrent)
	for _, event := range consumer.Events {
		if event.Key != nil {
			events = append(events, fmt.Sprintf("%s %s at %d", event.Operation, event.Key, event.Decree))
		} else {
			events = append(events, describeNotice(string(event.Operation)+event.Cause, event.FirstDecree, event.LastDecree, event.DeliveredThrough))
		}
	}
	consumer.Events = nil
	return events
}

func describeNotice[Decree ~uint64](kind string, first, last, deliveredThrough Decree) string {
	return fmt.Sprintf("%s %d-%d, delivered through %d", kind, first, last, deliveredThrough)
}

func describeWrites(writes ...*sim.Call) (events []string) {
	for _, write := range writes {
		events = append(events, fmt.Sprintf("set %s at %d", write.Key, write.Response.Decree))
	}
	return events
}

// startCurrentFeed returns a consumer that has polled each node, and has no event.
func (s *scenario) startCurrentFeed() *sim.FeedConsumer {
	consumer := s.StartFeed()
	s.waitForIdleDisks()
	s.readFeed(consumer)
	return consumer
}

func TestFeedOmitsUncommittedWrites(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		consumer := s.startCurrentFeed()
		s.Block(s.a.Address(), s.b.Address())
		s.Block(s.a.Address(), s.c.Address())
		s.sendWrite(s.a)
		s.waitUntil("the primary has logged the write", func() bool { return s.a.GetReplica(0).GetLastDecree() > s.a.GetReplica(0).GetCommitted().Decree })
		s.Run(50 * time.Millisecond) // The primary reads for the consumer every 10 ms.
		s.dropReplica(s.a)
		require.Equal(s.t, describeWrites(s.writeKey()), s.readFeed(consumer))
	})
}

func TestStoppedConsumerResumesWithoutAGap(t *testing.T) {
	variants := map[string]func(*scenario){
		"checkpoint": func(*scenario) {},
		"failover":   func(s *scenario) { s.dropReplica(s.a) },
		"power cut": func(s *scenario) {
			s.waitForIdleDisks()
			s.cutPower(s.Nodes...)
			s.startNodes(s.Nodes...)
		},
		"reclaimed logs": func(s *scenario) {
			s.writeUntilLogsAreReclaimed()
			s.flushAllEntries()
			s.restartCluster(s.Nodes...)
		},
		"only a backup has the entries": (*scenario).moveServerToNewCopy,
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, disturb func(*scenario)) {
		consumer := s.startCurrentFeed()
		cursor, callCount := consumer.Stop(), len(s.ListCalls())
		s.writeKeys(3)
		s.flushAllEntries()
		disturb(s)
		s.waitUntil("the partition is writable", func() bool { return s.GetRoute(0).State == wire.RouteWritable })
		s.writeKey()
		consumer.Resume(cursor)
		writes := slices.DeleteFunc(slices.Clone(s.ListCalls()[callCount:]), func(call *sim.Call) bool { return !call.Operation.IsWrite() })
		require.Equal(s.t, describeWrites(writes...), s.readFeed(consumer))
	})
}

func TestSlowConsumerGetsAnExactGap(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		consumer := s.startCurrentFeed()
		cursor := consumer.Stop()
		s.SetValueSize(8 << 10)
		writes := s.writeKeys(4 * int(s.Config.Settings.MemoryTableSize) / (8 << 10))
		s.flushAllEntries()
		consumer.Resume(cursor)
		s.waitUntil("the feed is current", consumer.IsCurrent)
		last := model.Decree(consumer.Events[0].LastDecree)
		kept := slices.DeleteFunc(slices.Clone(writes), func(write *sim.Call) bool { return write.Response.Decree <= last })
		require.InDelta(s.t, len(writes)/2-2, len(kept), 2, "a node retains twice memory_table_size")
		require.Equal(s.t, append([]string{describeNotice("gap", writes[0].Response.Decree, last, 0)}, describeWrites(kept...)...), s.readFeed(consumer))
	})
}

func TestNodeWithoutAConsumerRetainsNothing(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.restartCluster(s.Nodes...)
		s.waitUntilHealthy()
		s.writeKeys(3)
		s.flushAllEntries()
		require.Equal(s.t, []string{describeNotice("gap", 1, s.getManifest().Position.Decree, 0)}, s.readFeed(s.StartFeed()))
	})
}

func TestFeedReportsAnApprovedLossOnce(t *testing.T) {
	type variant struct{ hasSeenWrites, readsBeforeNextWrite bool }
	variants := map[string]variant{"seen, idle": {true, true}, "seen": {true, false}, "unseen, idle": {false, true}, "unseen": {false, false}}
	runVariants(t, sim.Options{}, variants, func(s *scenario, v variant) {
		consumer := s.startCurrentFeed()
		s.dropReplica(s.c)
		cursor := consumer.Stop()
		lost, deliveredThrough := s.writeKeys(3), model.Decree(0)
		if v.hasSeenWrites {
			consumer.Resume(cursor)
			require.Equal(s.t, describeWrites(lost...), s.readFeed(consumer))
			cursor, deliveredThrough = consumer.Stop(), lost[2].Response.Decree
		}
		s.approveDroppedCopy()
		expected := []string{describeNotice("lossdecrees", lost[0].Response.Decree, s.GetRecord(0).LostThrough, deliveredThrough)}
		if v.readsBeforeNextWrite {
			consumer.Resume(cursor)
			require.Equal(s.t, expected, s.readFeed(consumer))
			cursor, expected = consumer.Stop(), nil
			s.dropReplica(s.getServer())
		}
		expected = append(expected, describeWrites(s.writeKey())...)
		consumer.Resume(cursor)
		require.Equal(s.t, expected, s.readFeed(consumer))
	})
}

func TestGapDoesNotHideAnApprovedLoss(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeKey()
		s.dropReplica(s.c)
		lost := s.writeKey()
		s.approveDroppedCopy()
		s.writeKey()
		s.flushAllEntries()
		require.Equal(s.t, []string{
			describeNotice("gap", 1, s.getManifest().Position.Decree, 0), describeNotice("lossdecrees", lost.Response.Decree, s.GetRecord(0).LostThrough, 0),
		}, s.readFeed(s.StartFeed()))
	})
}

func TestFeedReportsADeliveredEntryThatIsLost(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		consumer := s.startCurrentFeed()
		damaged, later := s.approveEntryOfFlushedCopies(func() { s.readFeed(consumer) })
		decree := damaged.Response.Decree
		require.Contains(s.t, s.readFeed(consumer), describeNotice("lossentries", decree, decree, decree))

		events := s.readFeed(s.StartFeed())
		require.Subset(s.t, events, append(describeWrites(later...), describeNotice("lossentries", decree, decree, 0)))
		require.NotContains(s.t, events, describeWrites(damaged)[0])
	})
}

func TestFeedReportsALostBlockAfterItsWrites(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		consumer := s.startCurrentFeed()
		cursor := consumer.Stop()
		s.loseElements()
		s.approveLostBlocks()
		consumer.Resume(cursor)
		s.waitUntil("the feed is current", consumer.IsCurrent)
		last := consumer.Events[len(consumer.Events)-1]
		require.Equal(s.t, []any{feed.OperationLoss, "blocks", 1}, []any{last.Operation, last.Cause, len(last.KeyRanges)})
		keys := last.KeyRanges[0]
		require.Equal(s.t, []bool{true, false}, []bool{keys.Contains([]byte("b")), keys.Contains([]byte("c"))})
		require.True(s.t, model.IsUserKey(keys.Start) && model.IsUserKey(keys.End))
	})
}

func TestFeedRewindsBeforeDecreesAreReused(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		s.writeKey()
		consumer := s.startCurrentFeed()
		s.LeaveFaultModel()
		beforeWrites := s.waitForIdleDisks()
		lost := s.writeKeys(2)
		s.readFeed(consumer)
		cursor := consumer.Stop()
		s.loseWritesSince(s.a, beforeWrites)
		s.loseWritesSince(s.b, beforeWrites)
		s.c.Wipe()
		s.DeposeLeader(0)
		s.ElectLeader()
		s.startNodes(s.a, s.b)
		s.waitUntil("the partition is writable", func() bool { return s.GetRoute(0).State == wire.RouteWritable && s.getServer() != nil })
		reused := s.writeKeys(3)
		require.Equal(s.t, lost[0].Response.Decree, reused[0].Response.Decree)
		consumer.Resume(cursor)
		first, last := lost[0].Response.Decree, lost[1].Response.Decree
		require.Equal(s.t, append([]string{describeNotice("lossdiverged", first, last, last)}, describeWrites(reused...)...), s.readFeed(consumer))
	})
}

func TestCursorOfAnotherHistoryStartsOver(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		consumer := s.StartFeed()
		s.writeKeys(2)
		all := s.readFeed(consumer)
		cursor := consumer.Stop()
		cursor.Positions[0].Digest[0]++
		consumer.Resume(cursor)
		last := cursor.Positions[0].Decree
		require.Equal(s.t, append([]string{describeNotice("lossdiverged", 1, last, last)}, all...), s.readFeed(consumer))
	})
}

// The cursor is beyond the log of the deposed primary, and the route is stale.
func TestDeposedPrimaryDoesNotJudgeANewerCursor(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		consumer := s.startCurrentFeed()
		s.Isolate(s.a.Address())
		s.waitForWriteSet(s.b, s.c)
		s.writeKey()
		s.readFeed(consumer)
		require.True(s.t, s.a.GetReplica(0).AnswersReads())
		consumer.StaleServer = s.a
		s.Run(quietPeriod)
		require.Empty(s.t, consumer.Events)
	})
}

// A consumer removes expired keys by the time of later changes.
func TestFeedTimeOmitsAnUnconfirmedJump(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		consumer := s.startCurrentFeed()
		s.writeKey()
		s.jumpAllClocks(2 * time.Hour)
		s.writeKey()
		s.waitUntil("the feed is current", consumer.IsCurrent)
		require.Len(s.t, consumer.Events, 2)
		require.WithinDuration(s.t, consumer.Events[0].Time, consumer.Events[1].Time, time.Minute)
	})
}
