package node

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/quarantine"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// keptCheckpoint is the checkpoint of the item name. Its tables stay until the item is removed.
type keptCheckpoint struct {
	name     string
	manifest *model.Manifest
	// isDisplaced is Truncation.Replaced.
	isDisplaced bool
}

type quarantineItem struct {
	name string
	data *model.Quarantined
}

// quarantineState stores discarded data in the background. Until then the log holds it, and a replay
// queues it again.
type quarantineState struct {
	// storedAtStart is the sorted names that the run found on disk.
	storedAtStart []string
	queue         []quarantineItem
	writing       bool
	retryAt       time.Duration
	// lacksSpace is set if the last write found the disk full.
	lacksSpace bool
	// logged holds the names that the log has produced in this run. purged is the sorted names that must not return.
	logged      map[string]bool
	purged      []string
	checkpoints map[model.PartitionID][]keptCheckpoint
	notices     noticeState
	donations   map[model.PartitionID]*donationCache
}

func (n *Node) loadQuarantine() (err error) {
	state := &n.quarantine
	state.checkpoints, state.logged = make(map[model.PartitionID][]keptCheckpoint), make(map[string]bool)
	state.donations = make(map[model.PartitionID]*donationCache)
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
			state.keepCheckpoint(name, &model.Truncation{Partition: partition, Manifest: n.listTables(partition)})
		case err != nil:
			return err // Without the item's manifest, the node would delete its tables.
		default:
			if state.keepCheckpoint(name, &data.Truncation); data.Truncation.Replaced {
				replicaHost{n}.RaiseAlarm(replica.DescribeDisplacedData(data.Truncation.Partition))
			}
		}
	}
	if err := n.loadPurged(); err != nil {
		return err
	}
	return n.loadNotices()
}

// listTables returns a manifest that identifies each of partition's stored files. It does not suffice to read them.
func (n *Node) listTables(partition model.PartitionID) *model.Manifest {
	manifest := &model.Manifest{}
	for _, key := range n.store.ListFiles(partition) {
		file := model.TableFile{ID: key.ID, Size: key.Size}
		binary.BigEndian.PutUint64(file.Digest[:], key.DigestPrefix)
		manifest.Files = append(manifest.Files, file)
	}
	return manifest
}

func (s *quarantineState) keepCheckpoint(name string, truncation *model.Truncation) {
	if truncation.Manifest != nil {
		s.checkpoints[truncation.Partition] = append(s.checkpoints[truncation.Partition], keptCheckpoint{name, truncation.Manifest, truncation.Replaced})
	}
}

func (h replicaHost) Quarantine(lsn wal.LSN, data *model.Quarantined) {
	state := &h.quarantine
	name := quarantine.GetName(uint64(lsn), &data.Truncation)
	state.logged[name] = true
	if _, stored := slices.BinarySearch(state.storedAtStart, name); !stored && !state.isPurged(name) {
		state.queue = append(state.queue, quarantineItem{name, data})
		state.keepCheckpoint(name, &data.Truncation)
	}
}

func (h replicaHost) RetainTables(partition model.PartitionID, keep []*model.Manifest) {
	for _, kept := range h.quarantine.checkpoints[partition] {
		keep = append(keep, kept.manifest)
	}
	h.env.Tables.Retain(partition, keep)
}

// writeQuarantine stores the queued items, one at a time.
func (n *Node) writeQuarantine() {
	state := &n.quarantine
	if state.writing || len(state.queue) == 0 || n.driver.Now() < state.retryAt || !n.isActive() || n.IsDeferring() {
		return
	}
	state.writing = true
	item := state.queue[0]
	var err error
	n.driver.Go(func() { err = quarantine.Write(n.options.FS, item.name, item.data) }, func() {
		state.writing, state.lacksSpace = false, vfs.IsFull(err)
		if err == nil {
			state.queue = state.queue[1:]
		}
		n.delayAfterFailure(&state.retryAt, "store a quarantine item", err)
		n.writeQuarantine()
	})
}

// readQuarantineItem returns a stored item, or one of queued. It runs off the event loop.
func (n *Node) readQuarantineItem(queued []quarantineItem, name string) (*model.Quarantined, error) {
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

// listQuarantine summarizes the items whose names start with prefix.
func (n *Node) listQuarantine(prefix string, done func(wire.TaskReply, error)) {
	queued := slices.Clone(n.quarantine.queue)
	var reply wire.TaskReply
	var err error
	n.driver.Go(func() {
		var names []string
		names, err = listQuarantineNames(n.options.FS, queued)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }) {
			if data, readErr := n.readQuarantineItem(queued, name); readErr != nil {
				err = errors.Join(err, readErr)
			} else {
				reply.Items = append(reply.Items, quarantine.Summarize(name, data))
			}
		}
	}, func() {
		unreported := n.findUnreportedPartitions()
		for index := range reply.Items {
			reply.Items[index].IsUnreported = unreported[reply.Items[index].Partition]
		}
		done(reply, err)
	})
}
