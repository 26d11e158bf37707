package node

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/quarantine"
	"github.com/pinecrest-freight/salvor/internal/table"
	"github.com/pinecrest-freight/salvor/internal/vfs"
	"github.com/pinecrest-freight/salvor/internal/wal"
)

// Bounds of one page of an export.
const (
	exportPageSize     = 4 << 20
	exportPageKeyCount = 32
)

// The first byte of an export cursor tells whether a key of the tables or an entry index follows.
const (
	cursorTables  = 't'
	cursorEntries = 'e'
)

type quarantineItem struct {
	name string
	data *proto.Quarantined
}

// quarantineState stores discarded data in the background. Until then the log holds it, and a replay
// queues it again.
type quarantineState struct {
	// storedAtStart is the sorted names that the run found on disk.
	storedAtStart []string
	queue         []quarantineItem
	writing       bool
	retryAt       time.Duration
	// manifests holds the discarded checkpoints, whose tables are never deleted.
	manifests map[proto.PartitionID][]*proto.Manifest
}

func (n *Node) loadQuarantine() (err error) {
	state := &n.quarantine
	state.manifests = make(map[proto.PartitionID][]*proto.Manifest)
	if state.storedAtStart, err = quarantine.List(n.options.FS); err != nil {
		return err
	}
	for _, name := range state.storedAtStart {
		if !quarantine.HasTables(name) {
			continue
		}
		switch data, _, err := quarantine.Read(n.options.FS, name); {
		case isDamaged(err):
			n.options.Logger.Error("a quarantine item is damaged, so its partition's present tables are kept", "error", err)
			partition := quarantine.GetPartition(name)
			state.keepManifest(&proto.Truncation{Partition: partition, Manifest: n.listTables(partition)})
		case err != nil:
			return err // Without the item's manifest, the node would delete its tables.
		default:
			state.keepManifest(&data.Truncation)
		}
	}
	return nil
}

// listTables returns a manifest that identifies each of partition's stored files. It does not suffice to read them.
func (n *Node) listTables(partition proto.PartitionID) *proto.Manifest {
	manifest := &proto.Manifest{}
	for _, key := range n.store.ListFiles(partition) {
		file := proto.TableFile{ID: key.ID, Size: key.Size}
		binary.BigEndian.PutUint64(file.Digest[:], key.DigestPrefix)
		manifest.Files = append(manifest.Files, file)
	}
	return manifest
}

func (s *quarantineState) keepManifest(truncation *proto.Truncation) {
	if truncation.Manifest != nil {
		s.manifests[truncation.Partition] = append(s.manifests[truncation.Partition], truncation.Manifest)
	}
}

func (h replicaHost) Quarantine(lsn wal.LSN, data *proto.Quarantined) {
	state := &h.quarantine
	name := quarantine.GetName(uint64(lsn), &data.Truncation)
	if _, stored := slices.BinarySearch(state.storedAtStart, name); !stored {
		state.queue = append(state.queue, quarantineItem{name, data})
		state.keepManifest(&data.Truncation)
	}
}

func (h replicaHost) RetainTables(partition proto.PartitionID, keep []*proto.Manifest) {
	h.env.Tables.Retain(partition, append(keep, h.quarantine.manifests[partition]...))
}

// writeQuarantine stores the queued items, one at a time.
func (n *Node) writeQuarantine() {
	state := &n.quarantine
	if state.writing || len(state.queue) == 0 || n.driver.Now() < state.retryAt || !n.isActive() {
		return
	}
	state.writing = true
	item := state.queue[0]
	var err error
	n.driver.Go(func() { err = quarantine.Write(n.options.FS, item.name, item.data) }, func() {
		state.writing = false
		if err == nil {
			state.queue = state.queue[1:]
		}
		n.delayAfterFailure(&state.retryAt, "store a quarantine item", err)
		n.writeQuarantine()
	})
}

// readQuarantineItem returns a stored item, or one of queued. It runs off the event loop.
func (n *Node) readQuarantineItem(queued []quarantineItem, name string) (*proto.Quarantined, error) {
	if index := slices.IndexFunc(queued, func(item quarantineItem) bool { return item.name == name }); index >= 0 {
		return queued[index].data, nil
	}
	data, _, err := quarantine.Read(n.options.FS, name)
	return data, err
}

// listQuarantineNames returns the sorted names of the stored and the queued items.
func listQuarantineNames(fileSystem vfs.FS, queued []quarantineItem) ([]string, error) {
	names, err := quarantine.List(fileSystem)
	for _, item := range queued {
		names = append(names, item.name)
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

func (n *Node) listQuarantine(done func(proto.TaskReply, error)) {
	queued := slices.Clone(n.quarantine.queue)
	var reply proto.TaskReply
	var err error
	n.driver.Go(func() {
		var names []string
		names, err = listQuarantineNames(n.options.FS, queued)
		for _, name := range names {
			if data, readErr := n.readQuarantineItem(queued, name); readErr != nil {
				err = errors.Join(err, readErr)
			} else {
				reply.Items = append(reply.Items, quarantine.Summarize(name, data))
			}
		}
	}, func() { done(reply, err) })
}

// exportQuarantine reads one page of an item: the keys of its checkpoint first, and then its entries.
func (n *Node) exportQuarantine(name string, cursor []byte, done func(proto.TaskReply, error)) {
	queued := slices.Clone(n.quarantine.queue)
	var data *proto.Quarantined
	var err error
	n.driver.Go(func() { data, err = n.readQuarantineItem(queued, name) }, func() {
		switch {
		case err != nil:
			done(proto.TaskReply{}, err)
		case data.Truncation.Manifest != nil && (len(cursor) == 0 || cursor[0] == cursorTables):
			n.exportTables(&data.Truncation, cursor[min(1, len(cursor)):], done)
		default:
			first, _ := binary.Uvarint(cursor[min(1, len(cursor)):])
			done(exportEntries(data, first), nil)
		}
	})
}

// exportTables omits the keys of lost blocks, so that a lost block does not hide the rest of the item.
func (n *Node) exportTables(truncation *proto.Truncation, start []byte, done func(proto.TaskReply, error)) {
	lost := n.env.Tables.GetLostBlocks(truncation.Partition, truncation.Manifest)
	readable := table.HideLostBlocks(truncation.Manifest, lost)
	n.env.Tables.Scan(truncation.Partition, readable, start, exportPageKeyCount, true, func(pairs []table.Pair, err error) {
		if errors.Is(err, table.ErrDamaged) && len(n.env.Tables.GetLostBlocks(truncation.Partition, truncation.Manifest)) > len(lost) {
			n.exportTables(truncation, start, done)
			return
		}
		reply := proto.TaskReply{Cursor: []byte{cursorEntries}, Entries: convertPairs(pairs, truncation.Manifest)}
		if len(pairs) == exportPageKeyCount {
			reply.Cursor = slices.Concat([]byte{cursorTables}, pairs[len(pairs)-1].Key, []byte{0})
		}
		done(reply, err)
	})
}

// convertPairs describes keys of manifest as sets with decree 0.
func convertPairs(pairs []table.Pair, manifest *proto.Manifest) (entries []proto.Entry) {
	for _, pair := range pairs {
		entries = append(entries, proto.Entry{Kind: proto.EntrySet, Time: manifest.Time, Key: pair.Key, Value: pair.Value})
	}
	return entries
}

// isExported reports whether entry is a client's write, or is invalid, which the export then reports.
func isExported(entry *proto.Entry) bool {
	return entry.Kind == proto.EntrySet || entry.Kind == proto.EntryDelete || entry.Validate() != nil
}

func exportEntries(data *proto.Quarantined, first uint64) proto.TaskReply {
	reply, entries, size := proto.TaskReply{Damaged: data.Damaged}, data.Entries, 0
	for index := first; index < uint64(len(entries)); index++ {
		if size >= exportPageSize {
			reply.Cursor = binary.AppendUvarint([]byte{cursorEntries}, index)
			break
		}
		if entry := entries[index]; isExported(&entry) {
			reply.Entries = append(reply.Entries, entry)
			size += len(entry.Key) + len(entry.Value) + requestOverhead
		}
	}
	return reply
}
