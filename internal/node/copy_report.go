package node

import (
	"math"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// writeRateTimeConstant smooths a partition's write rate. Its decay keeps the order of partitions whose clients report
	// no refusals.
	writeRateTimeConstant = 10 * time.Second
	// Keys are hashed, so a partition without recent writes may get the next. Each is reported with 1/priorDivisor of
	// the node's mean rate in addition to its own.
	priorDivisor = 8
)

// writeMeter measures the writes that clients offer to one partition, whether or not it accepts them.
type writeMeter struct {
	// lastDecree is that of the last sample, or 0 unless the replica was a member then.
	lastDecree   model.Decree
	refusedCount int64
	rate         float64
}

// copyReportState is what the node has told the scheduler about its copies.
type copyReportState struct {
	held      []model.PartitionID
	meters    map[model.PartitionID]*writeMeter
	sampledAt time.Duration
}

func (s *copyReportState) getMeter(partition model.PartitionID) *writeMeter {
	if s.meters == nil {
		s.meters = make(map[model.PartitionID]*writeMeter)
	}
	if s.meters[partition] == nil {
		s.meters[partition] = &writeMeter{}
	}
	return s.meters[partition]
}

// countRefusals takes a client's report of the writes that it has refused.
func (n *Node) countRefusals(refusals []wire.Refusals) {
	for _, refused := range refusals {
		if n.byPartition[refused.Partition] != nil {
			n.budget.copies.getMeter(refused.Partition).refusedCount += int64(refused.Count)
		}
	}
}

// describeCopies sets the fields of report that concern the zone and the copies. isMeasuring is set once in each
// measureInterval, and for the first report to a leader.
func (n *Node) describeCopies(report *wire.RebuildReport, now time.Duration, isMeasuring bool) {
	state := &n.budget.copies
	if n.identity.current.Definition.HasVersion(model.ClusterPortVersion) {
		report.ClusterClientPort = n.options.ClusterClientPort
	}
	report.Zone = n.options.Zone
	report.Host = n.options.HostName
	held := make([]model.PartitionID, 0, len(n.replicas))
	for _, r := range n.replicas {
		if r.GetLastDecree() > 0 {
			held = append(held, r.GetPartition())
		} else if n.awaitsDeletion(r) {
			report.PartialCopies = append(report.PartialCopies, n.describePartialCopy(r))
		}
	}
	if isMeasuring || !slices.Equal(held, state.held) {
		state.held, report.Held = held, &wire.PartitionList{Partitions: held}
	}
	if isMeasuring {
		report.WriteRates = n.sampleWriteRates(now)
	}
}

// awaitsDeletion reports whether r has no role, and is surplus or has files.
func (n *Node) awaitsDeletion(r *replica.Replica) bool {
	record := r.GetRecord()
	if record == nil || record.Sealed {
		return false
	}
	grant := record.FindCopy(n.env.Node)
	return grant != nil && grant.Role == model.RoleNone &&
		(len(record.WriteSet) >= model.ReplicaCount || len(n.store.ListFiles(r.GetPartition())) > 0)
}

func (n *Node) describePartialCopy(r *replica.Replica) wire.PartialCopy {
	partial := wire.PartialCopy{Partition: r.GetPartition(), Epoch: r.GetRecord().Epoch}
	for _, key := range n.store.ListFiles(r.GetPartition()) {
		partial.Files = append(partial.Files, key.ID)
	}
	slices.SortFunc(partial.Files, model.FileID.Compare)
	return partial
}

// sampleWriteRates updates the rates of all replicas, and returns those of the sealed partitions.
func (n *Node) sampleWriteRates(now time.Duration) (rates []wire.WriteRate) {
	state := &n.budget.copies
	decay := math.Exp(-float64(now-state.sampledAt) / float64(writeRateTimeConstant))
	state.sampledAt = now
	var totalRate float64
	for _, r := range n.replicas {
		meter, lastDecree := state.getMeter(r.GetPartition()), model.Decree(0)
		count := float64(meter.refusedCount)
		if r.GetRole().IsMember() {
			lastDecree = r.GetLastDecree()
		}
		if meter.lastDecree != 0 && lastDecree > meter.lastDecree {
			count += float64(lastDecree - meter.lastDecree)
		}
		*meter = writeMeter{lastDecree: lastDecree, rate: meter.rate*decay + count/writeRateTimeConstant.Seconds()}
		if totalRate += meter.rate; r.GetRole() == model.RoleReader {
			rates = append(rates, wire.WriteRate{Partition: r.GetPartition(), Rate: meter.rate})
		}
	}
	for index := range rates {
		rates[index].Rate += totalRate / float64(len(n.replicas)) / priorDivisor
	}
	return rates
}
