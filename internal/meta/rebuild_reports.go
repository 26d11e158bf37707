package meta

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The measured rates are smoothed over 1/smoothingDivisor of the rebuild's duration so far, within these bounds.
const (
	smoothingDivisor                   = 4
	minSmoothingTime, maxSmoothingTime = 250 * time.Millisecond, time.Minute
)

// nodeRebuild is what the leader derives from a node's wire.RebuildReport messages.
type nodeRebuild struct {
	// receiveRate and sendRate are the recent rebuild bytes per second, as of reportedAt.
	receiveRate, sendRate float64
	reportedAt            time.Duration
	// The peak rates are those of the running rebuild, or else of the last.
	peakReceiveRate, peakSendRate float64
	// ReceivedAt is when bytesCopied last grew, and sentAt when the sent bytes did.
	bytesCopied        int64
	ReceivedAt, sentAt time.Duration
	// sentSecondCopyAt is the last sentAt at which the node was the source of a second copy.
	sentSecondCopyAt time.Duration
	// held is the last wire.RebuildReport.Held, and heldRun the run that sent it, or 0.
	held    []model.PartitionID
	heldRun model.RunID
}

// estimateCapacity returns the bytes per second that a node with budgetRate can move in each direction. Its present rate is
// lower while it waits for other nodes.
func (n *nodeRebuild) estimateCapacity(budgetRate int64) float64 {
	return max(n.receiveRate, n.sendRate, min(max(n.peakReceiveRate, n.peakSendRate), float64(budgetRate)))
}

// lacksCopy reports whether node is believed to have no data of partition. It guides only the scheduling.
func (l *Leader) lacksCopy(node model.NodeID, partition model.PartitionID) bool {
	known, stored := &l.getSession(node).rebuild, l.state.GetNode(node)
	if known.heldRun != stored.Address.Run {
		// The report of a new run follows within a round trip, and only a node that has changed its disk is worth that wait.
		if stored.Generation <= 1 || !l.getSession(node).isLive() {
			return false
		}
	} else if _, isHeld := slices.BinarySearch(known.held, partition); isHeld {
		return false
	}
	record := l.getRecord(partition)
	return l.cluster.RestoreSource.HoldsHistory(record) || !slices.Contains(record.WriteSet, model.Member{Node: node, Generation: stored.Generation})
}

// markMembersAsHolding corrects the reports that predate the data of record's members.
func (l *Leader) markMembersAsHolding(record *model.Record) {
	for _, holder := range record.Copies {
		if known := &l.getSession(holder.Node).rebuild; holder.Role.IsMember() && known.heldRun == holder.Run {
			if index, isHeld := slices.BinarySearch(known.held, record.Partition); !isHeld {
				known.held = slices.Insert(known.held, index, record.Partition)
			}
		}
	}
}

func (l *Leader) handleRebuildReport(session *session, report *wire.RebuildReport) {
	l.proposeZone(session.node, report.Zone)
	l.measureRates(session, report)
	session.report = report
	if report.Held != nil {
		l.handleHeldPartitions(session, report.Held.Partitions)
		l.noteUnlistedCopies(session, report.Held.Partitions)
	}
	for _, size := range report.Sizes {
		l.updateRank(size.Partition, func(state *partitionRebuild) { state.size = size.Bytes })
	}
	for _, demand := range report.WriteRates {
		l.updateRank(demand.Partition, func(state *partitionRebuild) { state.writeRate = max(0, demand.Rate) })
	}
	for _, pending := range report.Copies {
		if int(pending.Partition) >= len(l.partitions) {
			continue
		}
		if progress := l.partitions[pending.Partition].rebuild.findProgress(session.node); progress != nil {
			progress.noteRemainingBytes(pending.Bytes)
		}
	}
	for _, partial := range report.PartialCopies {
		if int(partial.Partition) < len(l.partitions) {
			l.markDirty(partial.Partition)
		}
	}
}

// updateRank applies update to partition, if that exists, and moves its request in the queue.
func (l *Leader) updateRank(partition model.PartitionID, update func(*partitionRebuild)) {
	if int(partition) >= len(l.partitions) {
		return
	}
	state := &l.partitions[partition].rebuild
	if update(state); state.phase == requestQueued {
		state.request.Rank, state.request.Size, l.rebuild.isSorted = l.getRank(l.getRecord(partition)), state.size, false
	}
}

// handleHeldPartitions has the partitions planned for which held changes the result of lacksCopy.
func (l *Leader) handleHeldPartitions(session *session, held []model.PartitionID) {
	known, run := &session.rebuild, l.getRun(session.node)
	if known.heldRun == run && slices.Equal(known.held, held) {
		return
	}
	if l.state.GetNode(session.node).Generation <= 1 && l.isRecoveringMany() {
		known.held, known.heldRun = held, run // The node's evidence and the end of the recovery have its partitions planned.
		return
	}
	// Only a partition that one of the two reports omits can change. Without an earlier report, a first disk holds all.
	earlier := known.held
	if known.heldRun != run && l.state.GetNode(session.node).Generation <= 1 {
		earlier = session.partitions
	} else if known.heldRun != run {
		earlier = nil
	}
	omitted := appendMissing(appendMissing(nil, earlier, held), held, earlier)
	omitted = slices.DeleteFunc(omitted, func(partition model.PartitionID) bool {
		_, hasCopy := slices.BinarySearch(session.partitions, partition)
		return !hasCopy
	})
	wasLacking := make([]bool, len(omitted))
	for index, partition := range omitted {
		wasLacking[index] = l.lacksCopy(session.node, partition)
	}
	known.held, known.heldRun = held, run
	for index, partition := range omitted {
		if l.lacksCopy(session.node, partition) != wasLacking[index] {
			l.markDirty(partition)
		}
	}
}

// appendMissing appends the elements of all that present lacks. Both are sorted.
func appendMissing(missing, all, present []model.PartitionID) []model.PartitionID {
	for _, partition := range all {
		for len(present) > 0 && present[0] < partition {
			present = present[1:]
		}
		if len(present) == 0 || present[0] != partition {
			missing = append(missing, partition)
		}
	}
	return missing
}

func (l *Leader) measureRates(session *session, report *wire.RebuildReport) {
	known, last, budget := &session.rebuild, session.report, &l.rebuild.budget
	if last != nil {
		elapsed := (l.now - known.reportedAt).Seconds()
		smoothingTime := min(max((l.now-budget.startedAt)/smoothingDivisor, minSmoothingTime), maxSmoothingTime).Seconds()
		smooth := func(rate float64, byteCount int64) float64 {
			return (rate*smoothingTime + float64(byteCount)) / (smoothingTime + elapsed)
		}
		known.receiveRate = smooth(known.receiveRate, report.BytesReceived-last.BytesReceived)
		known.sendRate = smooth(known.sendRate, report.BytesSent-last.BytesSent)
		known.peakReceiveRate, known.peakSendRate = max(known.peakReceiveRate, known.receiveRate), max(known.peakSendRate, known.sendRate)
		if report.BytesSent > last.BytesSent {
			known.sentAt = l.now
		}
		if session.stats.BytesCopied > known.bytesCopied {
			known.ReceivedAt = l.now
		}
	}
	known.reportedAt, known.bytesCopied = l.now, session.stats.BytesCopied
}

// restartMeasurement starts the smoothing and the peaks of the rates over.
func (l *Leader) restartMeasurement() {
	l.rebuild.budget.startedAt = l.now
	for _, session := range l.sessions {
		session.rebuild.peakReceiveRate, session.rebuild.peakSendRate = 0, 0
	}
}

// getPeakRate returns the highest bytes per second of one node in the last rebuild.
func (l *Leader) getPeakRate() (rate int64) {
	for _, session := range l.sessions {
		rate = max(rate, int64(session.rebuild.peakReceiveRate), int64(session.rebuild.peakSendRate))
	}
	return rate
}
