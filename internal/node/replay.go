package node

import (
	"bytes"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/backlog"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// replayedReplica is a replica with the entries that it has yet to be given.
type replayedReplica struct {
	*replica.Replica
	queue entryQueue
}

// logReplayer applies a log's records to a node.
//
// Invariant: each replica ends as if it had been given every record in order. Only intact entries that extend its log are queued,
// and any record whose effect depends on them follows them, unless it is a checkpoint that would release them anyway.
type logReplayer struct {
	node  *Node
	found *diskFindings
	// waitForTables returns the result of Node.openTables.
	waitForTables func() error
	decoder       headerDecoder
	replicas      map[model.PartitionID]*replayedReplica
	pool          chunkPool
	backlog       backlog.Replay
	feed          feedReplay
}

func (p *logReplayer) getOrCreateReplica(partition model.PartitionID) *replayedReplica {
	found := p.replicas[partition]
	if found == nil {
		if p.replicas == nil {
			p.replicas = make(map[model.PartitionID]*replayedReplica)
		}
		found = &replayedReplica{Replica: p.node.getOrCreateReplica(partition)}
		p.replicas[partition] = found
	}
	return found
}

// visitRecord applies or queues the next record.
func (p *logReplayer) visitRecord(record wal.Record) error {
	if partition, decree, isEntry := model.PeekEntry(record.Header); isEntry && !record.Damaged {
		if r := p.getOrCreateReplica(partition); decree > r.queue.lastDecree {
			r.queue.addRecord(&record, decree, &p.pool)
			return nil
		}
	}
	record.Header, record.Payload = bytes.Clone(record.Header), bytes.Clone(record.Payload) // The decoded record refers to them.
	header, partition, err := p.decoder.decodeRecord(record)
	switch {
	case err != nil:
		return err
	case header.Backlog != nil && header.Backlog.IsFeed:
		p.feed.replayRecord(record, header.Backlog)
		return nil
	case header.Backlog != nil:
		if !record.Damaged {
			p.backlog.ReplayRecord(header.Backlog, record.Payload)
		}
		return nil
	case header.Mark != nil:
		p.node.heldMarks.ReplayMark(record.LSN, header.Mark)
		return nil
	case header.Revision != nil:
		p.node.identity.noteRevision(*header.Revision)
		p.node.replayConfirmedRevisions(header)
		p.node.time.replayTime(header.ClusterTime)
		return nil
	case header.Lineage != nil:
		p.node.lineage.Replay(record.LSN, header.Lineage)
		return nil
	case header.Run != nil:
		return keepNewerIdentity(&p.found.logged, header.Run)
	case header.State != nil:
		p.found.highestTailEpoch = max(p.found.highestTailEpoch, header.State.TailEpoch)
	}
	return p.applyReplicaRecord(p.getOrCreateReplica(partition), record, header)
}

func (p *logReplayer) applyReplicaRecord(r *replayedReplica, record wal.Record, header *model.LogHeader) error {
	if header.Entry == nil && header.State == nil && header.Truncation == nil {
		r.Replay(record, header)
		return nil
	}
	state, keepsBacklog := header.State, logsBacklog(p.found.stored.Definition)
	if header.Entry == nil && state != nil && r.ReplayReleasesEntries(record.LSN, state) && !keepsBacklog && !p.feed.isStarted {
		r.queue.discardThrough(state.Manifest.Position.Decree, &p.pool)
	}
	if err := r.takeEntries(&p.pool)(); err != nil {
		return err
	}
	if header.Truncation != nil { // It uses the quarantine.
		if err := p.waitForTables(); err != nil {
			return err
		}
	}
	if state != nil && state.Manifest != nil && keepsBacklog {
		p.backlog.ReplayCheckpoint(r.Replica, state.Manifest)
	}
	if state != nil && state.Manifest != nil && p.feed.isStarted {
		p.feed.ReplayCheckpoint(r.Replica, state.Manifest)
	}
	r.Replay(record, header)
	r.queue.lastDecree = r.GetLastDecree()
	return nil
}

// takeEntries empties the queue. Its result gives the entries to the replica, and may run beside that of another replica.
func (r *replayedReplica) takeEntries(pool *chunkPool) func() error {
	maxCount, records := r.queue.takeRecords(pool)
	return func() error {
		var decoder headerDecoder
		r.ReserveEntries(maxCount)
		for record := range records {
			header, _, err := decoder.decodeRecord(record)
			if err != nil {
				return err
			}
			r.Replay(record, header)
		}
		return nil
	}
}

// applyQueuedRecords follows the last record.
func (p *logReplayer) applyQueuedRecords() error {
	var threads errgroup.Group
	threads.SetLimit(max(p.node.options.StartThreadCount, 1))
	for _, r := range p.node.replicas {
		threads.Go(p.getOrCreateReplica(r.GetPartition()).takeEntries(&p.pool))
	}
	return threads.Wait()
}

// keepNewerIdentity replaces newest with logged, unless that is older. A side file may be newer than the records after it.
func keepNewerIdentity(newest, logged *model.Identity) error {
	if logged.RunCount >= newest.RunCount {
		*newest = *logged
	}
	return checkFormatVersion(logged)
}

// headerDecoder decodes log headers, reusing the memory of entry headers.
type headerDecoder struct {
	header model.LogHeader
	entry  model.EntryHeader
}

func (d *headerDecoder) decode(data []byte) (*model.LogHeader, model.PartitionID, error) {
	header := &d.header
	d.entry, *header = model.EntryHeader{}, model.LogHeader{Entry: &d.entry}
	var err error
	if !model.DecodeEntryHeader(data, &d.entry) {
		err = model.Decode(data, header)
	}
	switch {
	case err != nil:
		return nil, 0, err
	case header.Revision != nil || header.Run != nil || header.Mark != nil || header.Lineage != nil:
		return header, 0, nil
	case header.Entry != nil && header.Entry.Entry.Decree > header.Entry.Entry.Skipped:
		return header, header.Entry.Partition, nil
	case header.Entry == nil && header.State != nil && header.State.Manifest != nil:
		return header, header.State.Partition, nil
	case header.Entry == nil && header.State == nil && header.Truncation != nil:
		return header, header.Truncation.Partition, nil
	case header.Entry == nil && header.State == nil && header.Record != nil && len(header.Record.Seals) > 0:
		return header, header.Record.Partition, nil
	case header.Entry == nil && header.State == nil && header.Record == nil && header.Committed != nil:
		return header, header.Committed.Partition, nil
	case header.Entry == nil && header.State == nil && header.Record == nil && header.Backlog != nil:
		return header, header.Backlog.Partition, nil
	default:
		return nil, 0, fmt.Errorf("header of %d bytes has no valid content", len(data))
	}
}

// decodeRecord also refuses an entry whose effect this program does not know.
func (d *headerDecoder) decodeRecord(record wal.Record) (*model.LogHeader, model.PartitionID, error) {
	header, partition, err := d.decode(record.Header)
	if err != nil {
		return nil, 0, fmt.Errorf("log record %d: %w", record.LSN, err)
	}
	if header.Entry != nil {
		if err := header.Entry.Entry.Validate(); err != nil {
			return nil, 0, fmt.Errorf("log record %d: partition %d: %w", record.LSN, partition, err)
		}
	}
	return header, partition, nil
}
