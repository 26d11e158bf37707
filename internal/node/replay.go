package node

import (
	"cmp"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/backlog"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// replayBatchLength is the number of records that the threads of a replay share between two joins.
const replayBatchLength = 16 << 10

// replayShard holds the queued records of some replicas, in the order of the log.
type replayShard []queuedRecord

type queuedRecord struct {
	replica *replica.Replica
	record  wal.Record
}

// logReplayer applies a log's records to a node. Replicas are independent, so several threads can share their records.
type logReplayer struct {
	node  *Node
	found *diskFindings
	// waitForTables returns the result of Node.openTables.
	waitForTables func() error
	decoder       headerDecoder
	// shards has one element for each thread. Without any, each record is applied at once.
	shards      []replayShard
	queuedCount int
	// running holds the previous batch, which threads apply while the scan queues the next.
	running []replayShard
	threads errgroup.Group
	backlog backlog.Replay
	feed    feedReplay
}

// visitRecord applies or queues the next record.
func (p *logReplayer) visitRecord(record wal.Record) error {
	if partition, isEntry := model.PeekEntryPartition(record.Header); isEntry && len(p.shards) > 0 {
		return p.queueRecord(partition, record)
	}
	header, partition, err := p.decoder.decodeRecord(record)
	switch {
	case err != nil:
		return err
	case header.Backlog != nil && header.Backlog.IsFeed:
		return p.replayFeedRecord(record, header.Backlog)
	case header.Backlog != nil:
		return p.replayBacklogRecord(record, header.Backlog)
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
	if header.Truncation == nil && len(p.shards) > 0 {
		return p.queueRecord(partition, record)
	}
	// A truncation uses the quarantine, which all replicas share.
	if header.Truncation != nil {
		if err := cmp.Or(p.applyQueuedRecords(), p.waitForTables()); err != nil {
			return err
		}
	}
	p.replayReplicaRecord(p.node.getOrCreateReplica(partition), record, header)
	return nil
}

func (p *logReplayer) queueRecord(partition model.PartitionID, record wal.Record) error {
	// A node's partitions may have any common stride, which the multiplication disperses.
	shard := &p.shards[uint64(uint32(partition)*0x9E3779B1)*uint64(len(p.shards))>>32]
	*shard = append(*shard, queuedRecord{p.node.getOrCreateReplica(partition), record})
	if p.queuedCount++; p.queuedCount < replayBatchLength {
		return nil
	}
	return p.startQueuedRecords()
}

// startQueuedRecords waits for the previous batch, and gives the queued records to the threads.
func (p *logReplayer) startQueuedRecords() error {
	if err := p.threads.Wait(); err != nil {
		return err
	}
	if p.running == nil {
		p.running = make([]replayShard, len(p.shards))
	}
	p.shards, p.running, p.queuedCount = p.running, p.shards, 0
	for index, shard := range p.running {
		if p.shards[index] = p.shards[index][:0]; len(shard) > 0 {
			p.threads.Go(func() error { return p.applyRecords(shard) })
		}
	}
	return nil
}

func (p *logReplayer) applyQueuedRecords() error {
	return cmp.Or(p.startQueuedRecords(), p.threads.Wait())
}

func (p *logReplayer) applyRecords(shard replayShard) error {
	var decoder headerDecoder
	for _, queued := range shard {
		header, _, err := decoder.decodeRecord(queued.record)
		if err != nil {
			return err
		}
		p.replayReplicaRecord(queued.replica, queued.record, header)
	}
	return nil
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
	err := model.Decode(data, header)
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
