package node

import (
	"cmp"
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/replica"
	"github.com/pinecrest-freight/salvor/internal/table"
	"github.com/pinecrest-freight/salvor/internal/transfer"
	"github.com/pinecrest-freight/salvor/internal/vfs"
	"github.com/pinecrest-freight/salvor/internal/wal"
)

// logOpener is wal.Open or wal.Read, with its other arguments.
type logOpener func(visit func(wal.Record) error) (*wal.Log, wal.Replay, error)

// loadNode builds a node from its data directory, whose identity is stored. It lists the tables but does not read them.
func loadNode(driver Driver, options Options, stored proto.Identity, openLog logOpener) (_ *Node, err error) {
	n := &Node{driver: driver, options: options, byPartition: make(map[proto.PartitionID]*replica.Replica)}
	tableOptions := table.Options{
		CacheSize: int64(options.Settings.CacheSize), BlockSize: options.TableBlockSize,
		MaxOpenFileCount: options.TableFileCount,
	}
	if n.store, err = table.Open(options.FS, tableOptions); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = n.store.Close()
		}
	}()
	n.env = replica.Environment{
		Host: replicaHost{n}, Tables: transfer.NewManager(replicaHost{n}, n.store),
		Node: options.Address.Node, Identity: &n.identity.current,
		StallTimeout: 2 * options.Settings.Lease, IsolationTimeout: options.Settings.IsolationTimeout,
	}
	if err := n.loadQuarantine(); err != nil {
		return nil, err
	}

	var decoder headerDecoder
	var highestTailEpoch uint64
	var logged proto.Identity
	log, replay, err := openLog(func(record wal.Record) error {
		header, partition, err := decoder.decode(record.Header)
		if err != nil {
			return fmt.Errorf("log record %d: %w", record.LSN, err)
		}
		if header.Revision != nil {
			n.identity.noteRevision(*header.Revision)
			return nil
		}
		if header.Run != nil {
			return cmp.Or(checkOwner(header.Run, &options), keepNewerIdentity(&logged, header.Run))
		}
		if header.Entry != nil {
			if err := header.Entry.Entry.Validate(); err != nil {
				return fmt.Errorf("log record %d: partition %d: %w", record.LSN, partition, err)
			}
		}
		if header.State != nil {
			highestTailEpoch = max(highestTailEpoch, header.State.TailEpoch)
		}
		n.getOrCreateReplica(partition).Replay(record, header)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, r := range n.replicas {
		r.FinishReplay(replay.LastLSN)
		if record := r.GetRecord(); record != nil {
			n.identity.noteRevision(record.Revision)
		}
		n.noteReplayedCopy(r)
	}
	stored = reconcileIdentity(stored, logged, replay, options.Logger)
	n.log = logState{
		Log: log, appended: replay.LastLSN, requested: replay.LastLSN, durable: replay.LastLSN,
		damaged: replay.DamageFound, identity: logged,
	}
	n.identity.stored, n.identity.unidentifiedLoss = stored, replay.UnidentifiedLoss
	n.identity.current = deriveIdentity(&stored, &logged, &options, replay, highestTailEpoch)
	return n, nil
}

// checkOwner refuses the identity of another node.
func checkOwner(identity *proto.Identity, options *Options) error {
	if identity.Version != 0 && (identity.ClusterID != options.ClusterID || identity.Name != options.Address.Name) {
		return fmt.Errorf("the data directory belongs to node %s of cluster %s, not to node %s of cluster %s",
			identity.Name, identity.ClusterID, options.Address.Name, options.ClusterID)
	}
	return nil
}

// keepNewerIdentity replaces newest with logged, unless that is older. A side file may be newer than the records after it.
func keepNewerIdentity(newest, logged *proto.Identity) error {
	if logged.RunCount >= newest.RunCount {
		*newest = *logged
	}
	return checkFormatVersion(logged)
}

// scanLog returns the newest identity in the log, or the zero Identity. It changes nothing.
func scanLog(fileSystem vfs.FS, expected wal.Expectation) (logged proto.Identity, replay wal.Replay, err error) {
	var decoder headerDecoder
	replay, err = wal.ReadExpecting(fileSystem, expected, func(record wal.Record) error {
		// The replay that follows reports an invalid header.
		if header, _, err := decoder.decode(record.Header); err == nil && header.Run != nil {
			return keepNewerIdentity(&logged, header.Run)
		}
		return nil
	})
	return logged, replay, err
}

// headerDecoder decodes log headers, reusing the memory of entry headers.
type headerDecoder struct {
	header proto.LogHeader
	entry  proto.EntryHeader
}

func (d *headerDecoder) decode(data []byte) (*proto.LogHeader, proto.PartitionID, error) {
	header := &d.header
	d.entry, *header = proto.EntryHeader{}, proto.LogHeader{Entry: &d.entry}
	err := proto.Decode(data, header)
	switch {
	case err != nil:
		return nil, 0, err
	case header.Revision != nil || header.Run != nil:
		return header, 0, nil
	case header.Entry != nil && header.Entry.Entry.Decree > header.Entry.Entry.Skipped:
		return header, header.Entry.Partition, nil
	case header.Entry == nil && header.State != nil && header.State.Manifest != nil:
		return header, header.State.Partition, nil
	case header.Entry == nil && header.State == nil && header.Truncation != nil:
		return header, header.Truncation.Partition, nil
	case header.Entry == nil && header.State == nil && header.Record != nil && len(header.Record.Seals) > 0:
		return header, header.Record.Partition, nil
	default:
		return nil, 0, fmt.Errorf("header of %d bytes has no valid content", len(data))
	}
}
