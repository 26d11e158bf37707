package meta

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const errReconfiguring = WaitError("partitions are being reconfigured")

// RestoreArchive is `salvor restore`. It seals each partition of an empty cluster at a position of another cluster's archive,
// from which the partition is then assembled like any other. Repeating a request changes nothing.
func (l *Leader) RestoreArchive(request *api.RestoreRequest, done func(error)) {
	if stored := l.state.Definition.RestoreSource; stored != nil {
		if stored.URL == request.Source.URL && stored.Cluster == request.Source.Cluster && stored.Time == request.Source.Time {
			done(l.checkRestoredPositions(request))
			return
		} else if err := l.checkRedirection(request); err != nil {
			done(err)
			return
		}
	}
	archived, err := l.decodeRestoredRecords(request)
	if err = cmp.Or(err, l.checkRecordsEmpty()); err != nil {
		done(err)
		return
	}
	// The first round spares a cluster that holds data the fence. The second excludes a write between the answer and the seal.
	l.checkCopiesEmpty(0, func(err error) {
		if err == nil && (l.definition.newest != l.state.Definition || slices.ContainsFunc(l.partitions, func(p partitionState) bool { return p.proposed })) {
			err = errReconfiguring
		}
		if err != nil {
			done(err)
			return
		}
		l.setAllProposed(true)
		l.checkCopiesEmpty(1, func(err error) {
			if err != nil {
				l.setAllProposed(false)
				done(err)
			} else {
				l.waitUntilStored(l.proposeRestore(request, archived), done)
			}
		})
	})
}

// getRestoredPosition returns the zero position unless a restore has sealed partition at another.
func (l *Leader) getRestoredPosition(partition model.PartitionID) model.Position {
	if record := l.state.Definition.RestoreSource.GetSourceRecord(l.getRecord(partition)); record != nil {
		return record.LastSeal().Position
	}
	return model.Position{}
}

// checkRedirection lets an unfinished restore move to a later point of the same history, of which its copies hold a prefix.
func (l *Leader) checkRedirection(request *api.RestoreRequest) error {
	stored, isUnfinished := l.state.Definition.RestoreSource, false
	for partition := range model.PartitionID(len(l.partitions)) {
		isUnfinished = isUnfinished || stored.HoldsHistory(l.getRecord(partition)) && l.getActiveServer(partition) == nil
	}
	if !isUnfinished || stored.Cluster != request.Source.Cluster {
		return fmt.Errorf("the cluster was already restored from %s with other options; a restore needs a new cluster", stored.URL)
	}
	for index, requested := range request.Partitions[:min(len(request.Partitions), len(l.partitions))] {
		if restored := l.getRestoredPosition(model.PartitionID(index)); requested.Position.Decree < restored.Decree {
			return fmt.Errorf("nothing was changed: partition %d is being restored to decree %d. Choose a later --time; a restore to decree %d needs a new cluster",
				index, restored.Decree, requested.Position.Decree)
		}
	}
	return nil
}

// checkRestoredPositions refuses a repeated request that selects other positions than the restore has sealed.
func (l *Leader) checkRestoredPositions(request *api.RestoreRequest) error {
	for index, requested := range request.Partitions[:min(len(request.Partitions), len(l.partitions))] {
		if restored := l.getRestoredPosition(model.PartitionID(index)); restored != requested.Position {
			advice := "another restore needs a new cluster"
			if l.checkRedirection(request) == nil && l.checkRecordsEmpty() == nil {
				advice = "if its point has expired, pass a later --time to move it there"
			}
			return fmt.Errorf("nothing was changed: partition %d was already restored to decree %d, and the archive has changed, so that it now leads "+
				"to decree %d. `salvor status` shows the progress of the first restore; %s", index, restored.Decree, requested.Position.Decree, advice)
		}
	}
	return nil
}

func (l *Leader) decodeRestoredRecords(request *api.RestoreRequest) ([]model.Record, error) {
	if _, err := request.Source.URL.Parse(); err != nil {
		return nil, err
	} else if !l.cluster.HasVersion(model.LineageVersion) {
		return nil, fmt.Errorf("a restore needs cluster version %d; run `salvor upgrade finalize` first", model.LineageVersion)
	} else if len(request.Partitions) != len(l.partitions) {
		return nil, fmt.Errorf("the archive has %d partitions, and the cluster has %d", len(request.Partitions), len(l.partitions))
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
func (l *Leader) checkRecordsEmpty() error {
	for _, partition := range l.state.Partitions {
		record := partition.Record
		hasWrites := max(partition.Committed, record.LastSeal().Position.Decree) > l.getRestoredPosition(record.Partition).Decree
		if !hasWrites && record.IsSuspended() {
			return fmt.Errorf("partition %d awaits an approval after a forced rebuild, so nothing was changed; "+
				"if the cluster has had no write, approve the reports of `salvor diagnose`, and repeat the restore", record.Partition)
		}
		if hasWrites || !record.Sealed && !slices.ContainsFunc(record.WriteSet, l.state.HasGeneration) {
			return fmt.Errorf("partition %d has had writes or has lost its copies, so nothing was changed; a restore needs a new cluster", record.Partition)
		}
	}
	return nil
}

// setAllProposed suspends or resumes the planning of every partition.
func (l *Leader) setAllProposed(isProposed bool) {
	for index := range l.partitions {
		l.partitions[index].proposed = isProposed
		l.markDirty(model.PartitionID(index))
	}
}

// checkCopiesEmpty calls done with nil if every copy answers, and has only restored entries. A ballotLead above 0 fences the copies.
func (l *Leader) checkCopiesEmpty(ballotLead model.Ballot, done func(error)) {
	items := make([][]wire.FenceItem, len(l.sessions))
	var nodes []model.NodeID
	for _, partition := range l.state.Partitions {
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
	id := l.newReplyID()
	l.askNodes(id, nodes, func(node model.NodeID) wire.Message {
		return l.newSurvey(node, id, items[node])
	}, taskTimeout, func(_ model.NodeID, message wire.Message) {
		if reply, isEvidence := message.(*wire.FenceReply); isEvidence {
			for _, evidence := range reply.Evidence {
				end := evidence.Checkpoint.Decree
				for _, span := range evidence.Spans {
					end = max(end, span.Last.Decree)
				}
				if end > l.getRestoredPosition(evidence.Partition).Decree {
					refusal = fmt.Errorf("partition %d has had writes, so nothing was changed; a restore needs a new cluster", evidence.Partition)
				}
			}
		}
	}, func(silent []model.NodeID, err error) {
		if refusal == nil && len(silent) > 0 {
			refusal = fmt.Errorf("a restore needs every node that has a copy, and %v did not answer", l.GetNodeNames(silent))
		}
		done(errors.Join(err, refusal))
	})
}

// proposeRestore raises the ballots above every archived one, and seals the partitions.
func (l *Leader) proposeRestore(request *api.RestoreRequest, archived []model.Record) (isStored func() bool) {
	start := &model.LeadershipStart{Kind: model.LeadershipRestore, HeardBallot: l.getBallotBase()}
	for index := range archived {
		start.HeardBallot = max(start.HeardBallot, archived[index].Ballot, request.Partitions[index].Position.Ballot)
	}
	// A receipt must identify its cluster. The random gap separates the ballots from those of the source and of another restore.
	definition, source := *l.definition.newest, request.Source
	source.Fence, definition.RestoreSource = model.GetNextBallotBase(start.HeardBallot, l.stamp), &source
	l.command.Start, l.command.Time = start, max(l.command.Time, request.ClusterTime)
	for index, restored := range request.Partitions {
		record := l.getRecord(model.PartitionID(index))
		seal := model.Seal{Position: restored.Position, Fence: source.Fence, Time: l.getCorrectedWallTime(), Approved: true}
		next := metastate.NewRestoredRecord(record, &archived[index], seal)
		event := &metastate.Event{
			Kind: metastate.EventSeal, Rule: "restore", Point: seal.Position, Reason: "an operator restored the archive of cluster " + source.Cluster,
		}
		event.Complete(record, next, seal.Time)
		l.command.Changes = append(l.command.Changes, metastate.Change{Record: next, Event: event})
	}
	return l.proposeDefinition(&definition)
}
