// Package restore replaces the records of a whole cluster: from an archive, or from the metadata log that the nodes hold.
package restore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/clustertime"
	"github.com/pinecrest-freight/salvor/internal/meta/definition"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/operation"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/meta/proposal"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const errReconfiguring = leadership.WaitError("partitions are being reconfigured")

// ArchiveRestorer is `salvor restore`. It has no state.
type ArchiveRestorer struct {
	*leadership.View
	proposals   *proposal.Queue
	nodes       *liveness.Tracker
	partitions  *partitions.Table
	operations  *operation.Runner
	clock       *clustertime.Keeper
	definitions *definition.Editor
}

func NewArchiveRestorer(
	view *leadership.View, proposals *proposal.Queue, nodes *liveness.Tracker, partitions *partitions.Table,
	operations *operation.Runner, clock *clustertime.Keeper, definitions *definition.Editor,
) *ArchiveRestorer {
	return &ArchiveRestorer{
		View: view, proposals: proposals, nodes: nodes, partitions: partitions, operations: operations, clock: clock,
		definitions: definitions,
	}
}

// RestoreArchive is `salvor restore`. It seals each partition of an empty cluster at a position of another cluster's archive,
// from which the partition is then assembled like any other. Repeating a request changes nothing, and fails after a write.
func (a *ArchiveRestorer) RestoreArchive(request *api.RestoreRequest, done func(error)) {
	if stored := a.State.Definition.RestoreSource; stored != nil {
		if request.Source.LowersClusterTime && !stored.LowersClusterTime && a.State.Time > request.ClusterTime {
			done(errors.New("nothing was changed: the cluster was already restored with the archive's cluster time, which never decreases; " +
				"--cluster-time present needs a new cluster"))
			return
		} else if stored.LowersClusterTime && !request.Source.LowersClusterTime && request.ClusterTime > a.State.Time {
			done(errors.New("nothing was changed: the cluster was already restored with --cluster-time present; repeat that, or use a new cluster"))
			return
		}
		if stored.URL == request.Source.URL && stored.Cluster == request.Source.Cluster && stored.Time == request.Source.Time {
			if err := a.checkRestoredPositions(request); err != nil {
				done(err)
			} else {
				a.checkCopiesUnwritten(done)
			}
			return
		} else if err := a.checkRedirection(request); err != nil {
			done(err)
			return
		}
	}
	archived, err := a.decodeRestoredRecords(request)
	if err = cmp.Or(err, a.checkRecordsEmpty()); err != nil {
		done(err)
		return
	}
	// The first round spares a cluster that holds data the fence. The second excludes a write between the answer and the seal.
	a.checkCopiesEmpty(0, func(err error) {
		if err == nil && (a.definitions.GetNewest() != a.State.Definition || a.partitions.HasProposals()) {
			err = errReconfiguring
		}
		if err != nil {
			done(err)
			return
		}
		a.partitions.SetAllProposed(true)
		a.checkCopiesEmpty(1, func(err error) {
			if err != nil {
				a.partitions.SetAllProposed(false)
				done(err)
			} else {
				a.operations.WaitUntilStored(a.proposeRestore(request, archived), done)
			}
		})
	})
}

// getRestoredPosition returns the zero position unless a restore has sealed partition at another.
func (a *ArchiveRestorer) getRestoredPosition(partition model.PartitionID) model.Position {
	if record := a.State.Definition.RestoreSource.GetSourceRecord(a.GetRecord(partition)); record != nil {
		return record.LastSeal().Position
	}
	return model.Position{}
}

// checkRedirection lets an unfinished restore move to a later point of the same history, of which its copies hold a prefix.
func (a *ArchiveRestorer) checkRedirection(request *api.RestoreRequest) error {
	stored, isUnfinished := a.State.Definition.RestoreSource, false
	for partition := range model.PartitionID(a.partitions.GetCount()) {
		isUnfinished = isUnfinished || stored.HoldsHistory(a.GetRecord(partition)) && a.partitions.GetActiveServer(partition) == nil
	}
	if !isUnfinished || stored.Cluster != request.Source.Cluster {
		return fmt.Errorf("the cluster was already restored from %s with other options; a restore needs a new cluster", stored.URL)
	}
	for index, requested := range request.Partitions[:min(len(request.Partitions), a.partitions.GetCount())] {
		if restored := a.getRestoredPosition(model.PartitionID(index)); requested.Position.Decree < restored.Decree {
			return fmt.Errorf("nothing was changed: partition %d is being restored to decree %d. Choose a later --time; a restore to decree %d needs a new cluster",
				index, restored.Decree, requested.Position.Decree)
		}
	}
	return nil
}

// checkRestoredPositions refuses a repeated request that selects other positions than the restore has sealed.
func (a *ArchiveRestorer) checkRestoredPositions(request *api.RestoreRequest) error {
	for index, requested := range request.Partitions[:min(len(request.Partitions), a.partitions.GetCount())] {
		if restored := a.getRestoredPosition(model.PartitionID(index)); restored != requested.Position {
			advice := "another restore needs a new cluster"
			if a.checkRedirection(request) == nil && a.checkRecordsEmpty() == nil {
				advice = "if its point has expired, pass a later --time to move it there"
			}
			return fmt.Errorf("nothing was changed: partition %d was already restored to decree %d, and the archive has changed, so that it now leads "+
				"to decree %d. `salvor status` shows the progress of the first restore; %s", index, restored.Decree, requested.Position.Decree, advice)
		}
	}
	return nil
}

func (a *ArchiveRestorer) decodeRestoredRecords(request *api.RestoreRequest) ([]model.Record, error) {
	if _, err := request.Source.URL.Parse(); err != nil {
		return nil, err
	} else if err := request.CheckVersion(a.GetDefinition().Version); err != nil {
		return nil, err
	} else if len(request.Partitions) != a.partitions.GetCount() {
		return nil, fmt.Errorf("the archive has %d partitions, and the cluster has %d", len(request.Partitions), a.partitions.GetCount())
	}
	records := make([]model.Record, len(request.Partitions))
	for index, restored := range request.Partitions {
		if len(restored.Record) == 0 {
			continue
		}
		if err := model.Decode(restored.Record, &records[index]); err != nil {
			return nil, fmt.Errorf("partition %d: %w", index, err)
		}
	}
	return records, nil
}

// checkRecordsEmpty refuses a partition whose empty copies do not prove that it has had no write, other than restored ones.
func (a *ArchiveRestorer) checkRecordsEmpty() error {
	hasEveryDisk := a.State.HasEveryOriginalDisk()
	for _, partition := range a.State.Partitions {
		record := partition.Record
		hasWrites := max(partition.Committed, record.LastSeal().Position.Decree) > a.getRestoredPosition(record.Partition).Decree
		if !hasWrites && record.IsSuspended() {
			if hasEveryDisk && record.ReportStart == 0 {
				continue
			}
			return fmt.Errorf("partition %d awaits an approval after a forced rebuild that may have missed a disk, so nothing was changed; "+
				"if the cluster has had no write, approve the reports of `salvor diagnose`, and repeat the restore", record.Partition)
		}
		if hasWrites || !record.Sealed && !slices.ContainsFunc(record.WriteSet, a.State.HasGeneration) {
			return fmt.Errorf("partition %d has had writes, flushes or merges, or has lost its copies, so nothing was changed; a restore needs a new cluster", record.Partition)
		}
	}
	return nil
}

// checkCopiesEmpty calls done with nil if every copy answers, and has only restored entries. A ballotLead above 0 fences the copies.
func (a *ArchiveRestorer) checkCopiesEmpty(ballotLead model.Ballot, done func(error)) {
	items := make([][]wire.FenceItem, len(a.nodes.ListSessions()))
	var nodes []model.NodeID
	for _, partition := range a.State.Partitions {
		record := partition.Record
		item := wire.FenceItem{Partition: record.Partition, Epoch: record.Epoch}
		if ballotLead > 0 {
			item.Ballot = record.Ballot + ballotLead
		}
		for _, holder := range record.Copies {
			if items[holder.Node] = append(items[holder.Node], item); len(items[holder.Node]) == 1 {
				nodes = append(nodes, holder.Node)
			}
		}
	}
	var refusal error
	id := a.operations.NewReplyID()
	a.operations.AskNodes(id, nodes, func(node model.NodeID) wire.Message {
		return a.operations.NewSurvey(node, id, items[node])
	}, operation.TaskTimeout, func(_ model.NodeID, message wire.Message) {
		if reply, isEvidence := message.(*wire.FenceReply); isEvidence {
			for _, evidence := range reply.Evidence {
				switch {
				case getLastDecree(&evidence) <= a.getRestoredPosition(evidence.Partition).Decree:
				case evidence.HasOnlyRestoredWrites:
					refusal = cmp.Or(refusal, fmt.Errorf("partition %d has flushed or merged its tables since its restore, so nothing was changed; "+
						"another restore needs a new cluster", evidence.Partition))
				default:
					refusal = fmt.Errorf("partition %d has had writes, so nothing was changed; a restore needs a new cluster", evidence.Partition)
				}
			}
		}
	}, func(silent []model.NodeID, err error) {
		if refusal == nil && len(silent) > 0 {
			refusal = fmt.Errorf("a restore needs every node that has a copy, and %v did not answer", a.GetNodeNames(silent))
		}
		done(errors.Join(err, refusal))
	})
}

// proposeRestore raises the ballots above every archived one, and seals the partitions.
func (a *ArchiveRestorer) proposeRestore(request *api.RestoreRequest, archived []model.Record) (isStored func() bool) {
	start := &model.LeadershipStart{Kind: model.LeadershipRestore, HeardBallot: a.GetBallotBase()}
	for index := range archived {
		start.HeardBallot = max(start.HeardBallot, archived[index].Ballot, request.Partitions[index].Position.Ballot)
	}
	// A receipt must identify its cluster. The random gap separates the ballots from those of the source and of another restore.
	definition, source := *a.definitions.GetNewest(), request.Source
	source.TracksOwnWrites = true
	definition.KeyHash, definition.AwaitsRestore = request.KeyHash, false
	source.Fence, definition.RestoreSource = model.GetNextBallotBase(start.HeardBallot, a.Stamp), &source
	a.proposals.Next.Start, a.proposals.Next.Time = start, max(a.proposals.Next.Time, request.ClusterTime)
	for index, restored := range request.Partitions {
		record := a.GetRecord(model.PartitionID(index))
		seal := model.Seal{Position: restored.Position, Fence: source.Fence, Time: a.clock.GetCorrectedWallTime(), Approved: true}
		next := metastate.NewRestoredRecord(record, &archived[index], seal)
		event := &metastate.Event{
			Kind: metastate.EventSeal, Rule: "restore", Point: seal.Position, Reason: "an operator restored the archive of cluster " + source.Cluster,
		}
		event.Complete(record, next, seal.Time)
		a.proposals.Next.Changes = append(a.proposals.Next.Changes, metastate.Change{Record: next, Event: event})
	}
	return a.definitions.ProposeDefinition(&definition)
}
