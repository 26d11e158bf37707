package rereplication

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

// nodeState is what the leader derives from a node's wire.RebuildReport messages.
type nodeState struct {
	node model.NodeID
	// report is nil before the first of the registered run.
	report *wire.RebuildReport
	// receiveRate and sendRate are the recent rebuild bytes per second, as of reportedAt.
	receiveRate, sendRate float64
	reportedAt            time.Duration
	// The peak rates are those of the running rebuild, or else of the last.
	peakReceiveRate, peakSendRate float64
	// receivedAt is when bytesCopied last grew, and sentAt when the sent bytes did.
	bytesCopied        int64
	receivedAt, sentAt time.Duration
	// sentSecondCopyAt is the last sentAt at which the node was the source of a second copy.
	sentSecondCopyAt                          time.Duration
	inboundSecondCopies, outboundSecondCopies busyPeriod
	// returnedAt is when the node last became live after it was down.
	returnedAt time.Duration
	// held is the last wire.RebuildReport.Held, and heldRun the run that sent it, or 0.
	held    []model.PartitionID
	heldRun model.RunID
}

// estimateCapacity returns the bytes per second that a node with budgetRate can move in each direction. Its present rate is
// lower while it waits for other nodes.
func (n *nodeState) estimateCapacity(budgetRate int64) float64 {
	return max(n.receiveRate, n.sendRate, min(max(n.peakReceiveRate, n.peakSendRate), float64(budgetRate)))
}

// LacksCopy reports whether node is believed to have no data of partition. It guides only the scheduling.
func (s *Scheduler) LacksCopy(node model.NodeID, partition model.PartitionID) bool {
	known, stored := s.nodes[node], s.state.GetNode(node)
	if known.heldRun != stored.Address.Run {
		// The report of a new run follows within a round trip, and only a node that has changed its disk is worth that wait.
		if stored.Generation <= 1 || !s.runs.GetSession(node).IsLive() {
			return false
		}
	} else if _, isHeld := slices.BinarySearch(known.held, partition); isHeld {
		return false
	}
	record := s.leader.GetRecord(partition)
	return s.leader.GetDefinition().RestoreSource.HoldsHistory(record) || !slices.Contains(record.WriteSet, model.Member{Node: node, Generation: stored.Generation})
}

// markMembersAsHolding corrects the reports that predate the data of record's members.
func (s *Scheduler) markMembersAsHolding(record *model.Record) {
	for _, holder := range record.Copies {
		if known := s.nodes[holder.Node]; holder.Role.IsMember() && known.heldRun == holder.Run {
			if index, isHeld := slices.BinarySearch(known.held, record.Partition); !isHeld {
				known.held = slices.Insert(known.held, index, record.Partition)
			}
		}
	}
}

// HandleReport takes a report of node's registered run.
func (s *Scheduler) HandleReport(node model.NodeID, report *wire.RebuildReport) {
	known := s.nodes[node]
	s.measureRates(known, report)
	known.report = report
	s.watchFreeSpace(known)
	if report.Held != nil {
		s.handleHeldPartitions(known, report.Held.Partitions)
		s.noteUnlistedCopies(known, report.Held.Partitions)
	}
	for _, size := range report.Sizes {
		s.updateRank(size.Partition, func(state *partitionState) { state.size = size.Bytes })
	}
	for _, demand := range report.WriteRates {
		s.updateRank(demand.Partition, func(state *partitionState) { state.writeRate = max(0, demand.Rate) })
	}
	for _, pending := range report.Copies {
		if int(pending.Partition) >= len(s.partitions) {
			continue
		}
		if progress := s.partitions[pending.Partition].findProgress(known.node); progress != nil {
			progress.noteRemainingBytes(pending.Bytes)
		}
	}
	for _, partial := range report.PartialCopies {
		if int(partial.Partition) < len(s.partitions) {
			s.table.MarkDirty(partial.Partition)
		}
	}
}

// updateRank applies update to partition, if that exists, and moves its request in the queue.
func (s *Scheduler) updateRank(partition model.PartitionID, update func(*partitionState)) {
	if int(partition) >= len(s.partitions) {
		return
	}
	state := &s.partitions[partition]
	if update(state); state.phase == requestQueued {
		state.request.Rank, state.request.Size, s.isSorted = s.getRank(s.leader.GetRecord(partition)), state.size, false
	}
}

// handleHeldPartitions has the partitions planned for which held changes the result of LacksCopy.
func (s *Scheduler) handleHeldPartitions(known *nodeState, held []model.PartitionID) {
	run := s.state.GetNode(known.node).Address.Run
	if known.heldRun == run && slices.Equal(known.held, held) {
		return
	}
	if s.state.GetNode(known.node).Generation <= 1 && s.table.IsRecoveringMany() {
		known.held, known.heldRun = held, run // The node's evidence and the end of the recovery have its partitions planned.
		return
	}
	// Only a partition that one of the two reports omits can change. Without an earlier report, a first disk holds all.
	earlier := known.held
	if known.heldRun != run && s.state.GetNode(known.node).Generation <= 1 {
		earlier = s.runs.GetSession(known.node).ListPartitions()
	} else if known.heldRun != run {
		earlier = nil
	}
	omitted := appendMissing(appendMissing(nil, earlier, held), held, earlier)
	omitted = slices.DeleteFunc(omitted, func(partition model.PartitionID) bool {
		_, hasCopy := slices.BinarySearch(s.runs.GetSession(known.node).ListPartitions(), partition)
		return !hasCopy
	})
	wasLacking := make([]bool, len(omitted))
	for index, partition := range omitted {
		wasLacking[index] = s.LacksCopy(known.node, partition)
	}
	known.held, known.heldRun = held, run
	for index, partition := range omitted {
		if s.LacksCopy(known.node, partition) != wasLacking[index] {
			s.table.MarkDirty(partition)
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

func (s *Scheduler) measureRates(known *nodeState, report *wire.RebuildReport) {
	last, budget := known.report, &s.budget
	if last != nil {
		elapsed := (s.leader.Now() - known.reportedAt).Seconds()
		smoothingTime := min(max((s.leader.Now()-budget.startedAt)/smoothingDivisor, minSmoothingTime), maxSmoothingTime).Seconds()
		smooth := func(rate float64, byteCount int64) float64 {
			return (rate*smoothingTime + float64(byteCount)) / (smoothingTime + elapsed)
		}
		known.receiveRate = smooth(known.receiveRate, report.BytesReceived-last.BytesReceived)
		known.sendRate = smooth(known.sendRate, report.BytesSent-last.BytesSent)
		known.peakReceiveRate, known.peakSendRate = max(known.peakReceiveRate, known.receiveRate), max(known.peakSendRate, known.sendRate)
		if report.BytesSent > last.BytesSent {
			known.sentAt = s.leader.Now()
		}
		if s.runs.GetSession(known.node).GetStats().BytesCopied > known.bytesCopied {
			known.receivedAt = s.leader.Now()
		}
	}
	known.reportedAt, known.bytesCopied = s.leader.Now(), s.runs.GetSession(known.node).GetStats().BytesCopied
}

// restartMeasurement starts the smoothing and the peaks of the rates over.
func (s *Scheduler) restartMeasurement() {
	s.budget.startedAt = s.leader.Now()
	for _, known := range s.nodes {
		known.peakReceiveRate, known.peakSendRate = 0, 0
	}
}

// getPeakRate returns the highest bytes per second of one node in the last rebuild.
func (s *Scheduler) getPeakRate() (rate int64) {
	for _, known := range s.nodes {
		rate = max(rate, int64(known.peakReceiveRate), int64(known.peakSendRate))
	}
	return rate
}

// GetReport returns the last report of node's registered run, or nil.
func (s *Scheduler) GetReport(node model.NodeID) *wire.RebuildReport { return s.nodes[node].report }

// ResetReport follows the registration of node's next run.
func (s *Scheduler) ResetReport(node model.NodeID) { s.nodes[node].report = nil }

// NoteNodeReturn records that node was down, and has become live.
func (s *Scheduler) NoteNodeReturn(node model.NodeID) { s.nodes[node].returnedAt = s.leader.Now() }

// GetThroughput returns the recent rebuild bytes per second of node, in both directions together.
func (s *Scheduler) GetThroughput(node model.NodeID) float64 {
	return s.nodes[node].receiveRate + s.nodes[node].sendRate
}

// GetSize returns the bytes of one copy of partition, or 0 before the first report.
func (s *Scheduler) GetSize(partition model.PartitionID) int64 { return s.partitions[partition].size }

// RaiseSize records that one copy of partition has at least size bytes.
func (s *Scheduler) RaiseSize(partition model.PartitionID, size int64) {
	s.partitions[partition].size = max(s.partitions[partition].size, size)
}
