package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

// Sources of an exported write.
const (
	SourceTable      = "table"
	SourceLog        = "log"
	SourceQuarantine = "quarantine"
)

// exportScanKeyCount bounds the keys that one read of an offline export holds in memory.
const exportScanKeyCount = 256

// ExportPage is a sequence of writes from one place on a disk.
type ExportPage struct {
	Node      string
	Partition proto.PartitionID
	Source    string
	// Item is the name of the quarantine item, or empty.
	Item string
	// Committed is the copy's committed point. Later decrees may have been acknowledged too.
	Committed proto.Decree
	// Entries has only writes. A key from a checkpoint has decree 0.
	Entries []proto.Entry
	// Damaged is as in proto.Quarantined.
	Damaged []proto.Decree
}

// Exporter receives the writes of a stopped node: first its quarantine, and then each replica's tables and log.
type Exporter struct {
	// Partition, if not nil, selects one partition.
	Partition *proto.PartitionID
	// Visit ends the export by returning an error.
	Visit func(*ExportPage) error

	// omissions describes what could not be read. The export goes on without it.
	omissions error
}

func (e *Exporter) exportNode(n *Node) error {
	e.omissions = nil
	names, err := listQuarantineNames(n.options.FS, n.quarantine.queue)
	e.omit(err)
	for _, name := range names {
		data, err := n.readQuarantineItem(n.quarantine.queue, name)
		if e.omit(err); err != nil {
			continue
		}
		page := ExportPage{
			Partition: data.Truncation.Partition, Source: SourceQuarantine, Item: name,
			Committed: data.Truncation.Committed, Entries: data.Entries, Damaged: data.Damaged,
		}
		if err := e.exportCopy(n, data.Truncation.Manifest, page); err != nil {
			return err
		}
	}
	for _, r := range n.replicas {
		page := ExportPage{Partition: r.GetPartition(), Source: SourceLog, Committed: r.GetCommitted().Decree}
		page.Entries, page.Damaged = r.GetEntries()
		if err := e.exportCopy(n, r.GetManifest(), page); err != nil {
			return err
		}
	}
	return e.omissions
}

func (e *Exporter) omit(err error) {
	if err != nil {
		e.omissions = errors.Join(e.omissions, fmt.Errorf("the export is incomplete: %w", err))
	}
}

// exportCopy visits the keys of manifest, which may be nil, and then the writes among entries.Entries.
func (e *Exporter) exportCopy(n *Node, manifest *proto.Manifest, entries ExportPage) error {
	if e.Partition != nil && *e.Partition != entries.Partition {
		return nil
	}
	entries.Node = n.options.Address.Name
	if manifest != nil {
		keys := entries
		keys.Source = SourceTable
		if entries.Item != "" {
			keys.Source = SourceQuarantine
		}
		if err := e.exportTables(n, manifest, keys); err != nil {
			return err
		}
	}
	entries.Entries = slices.DeleteFunc(slices.Clone(entries.Entries), func(entry proto.Entry) bool { return !isExported(&entry) })
	return e.Visit(&entries)
}

// exportTables omits the keys of each bad block, and never gives an older value in their place.
func (e *Exporter) exportTables(n *Node, manifest *proto.Manifest, page ExportPage) error {
	lost := n.env.Tables.GetLostBlocks(page.Partition, manifest)
	readable := table.HideLostBlocks(manifest, lost)
	for start, isDone := []byte(nil), false; !isDone; {
		pairs, err := n.store.Scan(page.Partition, readable, start, exportScanKeyCount, true)
		if corruption := table.AsCorruption(err); corruption != nil {
			if block := findLostBlock(n.store, corruption); !slices.ContainsFunc(lost, isSameBlock(block)) {
				lost = append(lost, block)
				slices.SortFunc(lost, proto.LostBlock.Compare)
				readable = table.HideLostBlocks(manifest, lost)
				continue
			}
		}
		if e.omit(err); err != nil {
			break
		}
		page.Entries = convertPairs(pairs, manifest)
		if err := e.Visit(&page); err != nil {
			return err
		}
		if isDone = len(pairs) < exportScanKeyCount; !isDone {
			start = append(slices.Clone(pairs[len(pairs)-1].Key), 0)
		}
	}
	for _, block := range lost {
		e.omit(fmt.Errorf("partition %d lacks the keys from %q to %q, because block %d of table %v is damaged or missing",
			page.Partition, block.Keys.Start, block.Keys.End, block.Block, block.File))
	}
	return nil
}

func isSameBlock(block proto.LostBlock) func(proto.LostBlock) bool {
	return func(other proto.LostBlock) bool { return other.Compare(block) == 0 }
}

// findLostBlock returns the block of corruption with its keys, which are those of the whole file if its index is damaged too.
func findLostBlock(store *table.Store, corruption *table.CorruptionError) proto.LostBlock {
	block := proto.LostBlock{File: corruption.File.ID, Block: corruption.Block, Keys: table.GetFileKeys(&corruption.File)}
	if ranges, err := store.FindKeyRanges(corruption.Partition, &corruption.File, []int64{corruption.Block}); err == nil {
		block.Keys = ranges[0]
	}
	return block
}
