package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// Sources of an exported write.
const (
	SourceTable      = "table"
	SourceLog        = "log"
	SourceQuarantine = "quarantine"
	// SourceUnlistedTable is a table whose manifest was lost with the log.
	SourceUnlistedTable = "unlisted_table"
)

// ExportPage is a sequence of writes from one place on a disk.
type ExportPage struct {
	Node      string
	Partition model.PartitionID
	Source    string
	// Item is the name of the quarantine item or of the unlisted table, or empty.
	Item string
	// Committed is the copy's committed point. Later decrees may have been acknowledged too.
	Committed model.Decree
	// Entries has only writes. A key from a checkpoint has ballot 0.
	Entries []model.Entry
	// Damaged is as in model.Quarantined.
	Damaged []model.Decree
}

// listDamagedSets returns the decrees of those of Entries whose values are lost.
func (p *ExportPage) listDamagedSets() (decrees []model.Decree) {
	for index := range p.Entries {
		if _, isDamaged := slices.BinarySearch(p.Damaged, p.Entries[index].Decree); isDamaged && p.Entries[index].Kind != model.EntryDelete {
			decrees = append(decrees, p.Entries[index].Decree)
		}
	}
	return decrees
}

// Exporter receives the writes of a stopped node: first its quarantine, then each replica's tables and log, and then
// the tables whose manifests are lost.
type Exporter struct {
	// Partition, if not nil, selects one partition.
	Partition *model.PartitionID
	// Visit ends the export by returning an error.
	Visit func(*ExportPage) error

	// omissions describes what could not be read. The export goes on without it.
	omissions error
	// listed holds the files of the manifests that have been exported.
	listed map[table.FileKey]bool
	// erased describes each checkpoint that may lack a delete.
	erased []string
}

// exportNode exports n, whose log has lost files or records if hasLogLoss is set.
func (e *Exporter) exportNode(n *Node, hasLogLoss bool) error {
	e.omissions, e.listed, e.erased = nil, make(map[table.FileKey]bool), nil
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
	unlisted := slices.DeleteFunc(n.store.ListCompleteFiles(), func(key table.FileKey) bool {
		return e.listed[key] || !e.isSelected(key.Partition) || !hasLogLoss && hasWholeHistory(n.byPartition[key.Partition])
	})
	for _, key := range unlisted {
		if err := e.exportUnlistedTable(n, key); err != nil {
			return err
		}
	}
	if len(unlisted) > 0 {
		e.omit(fmt.Errorf("the log has no manifest for %d tables, such as %s. Each was exported whole with the source %q; "+
			"their order, and the writes that only the log held, are unknown", len(unlisted), unlisted[0].GetPath(true), SourceUnlistedTable))
	}
	if len(e.erased) > 0 {
		e.omit(fmt.Errorf("merges may have erased deletes from the tables of %s. "+
			"Such a delete is a lost write only if a loss report includes its decree", strings.Join(e.erased, ", ")))
	}
	return e.omissions
}

// hasWholeHistory reports whether r, which may be nil, accounts for the tables that its manifest does not list. They
// are then obsolete, or belong to a checkpoint that r has yet to install.
func hasWholeHistory(r *replica.Replica) bool {
	return r != nil && r.GetLastDecree() > 0 && r.GetEvidence(0, model.Member{}).Tail != model.TailUnbounded
}

func (e *Exporter) isSelected(partition model.PartitionID) bool {
	return e.Partition == nil || *e.Partition == partition
}

func (e *Exporter) exportUnlistedTable(n *Node, key table.FileKey) (visitErr error) {
	page := ExportPage{Node: n.options.Address.Name, Partition: key.Partition, Source: SourceUnlistedTable, Item: key.GetPath(true)}
	err := n.store.ReadUnlistedFile(key, func(entry model.Entry) error {
		page.Entries = []model.Entry{entry}
		visitErr = e.Visit(&page)
		return visitErr
	})
	if err != nil {
		e.omit(fmt.Errorf("read %s: %w", page.Item, err))
	}
	return visitErr
}

func (e *Exporter) omit(err error) {
	if err != nil {
		e.omissions = errors.Join(e.omissions, fmt.Errorf("the export is incomplete: %w", err))
	}
}

// exportCopy visits the keys of manifest, which may be nil, and then the writes among entries.Entries.
func (e *Exporter) exportCopy(n *Node, manifest *model.Manifest, entries ExportPage) error {
	if !e.isSelected(entries.Partition) {
		return nil
	}
	entries.Node = n.options.Address.Name
	if manifest != nil {
		for index := range manifest.Files {
			e.listed[table.GetKey(entries.Partition, &manifest.Files[index])] = true
		}
		e.noteErasedDeletes(manifest, &entries)
		keys := entries
		keys.Source = SourceTable
		if entries.Item != "" {
			keys.Source = SourceQuarantine
		}
		if err := e.exportTables(n, manifest, keys); err != nil {
			return err
		}
	}
	entries.Entries = slices.DeleteFunc(slices.Clone(entries.Entries), func(entry model.Entry) bool { return !isExported(&entry) })
	if damaged := entries.listDamagedSets(); len(damaged) > 0 {
		e.omit(fmt.Errorf("partition %d lacks the values of %d entries in its %s, from decree %d to %d",
			entries.Partition, len(damaged), entries.Source, damaged[0], damaged[len(damaged)-1]))
	}
	return e.Visit(&entries)
}

// noteErasedDeletes records that manifest may lack deletes. A disk cannot tell from which decree an approval has continued or
// will continue, so any of them may be a lost write.
func (e *Exporter) noteErasedDeletes(manifest *model.Manifest, page *ExportPage) {
	name := fmt.Sprint("partition ", page.Partition)
	if page.Item != "" {
		name = "quarantine item " + page.Item
	}
	if decree := table.NewAbsentVersion(manifest).Decree; decree > 0 {
		e.erased = append(e.erased, fmt.Sprintf("%s through decree %d", name, decree))
	}
}

// exportTables omits the keys of each bad block, and never gives an older value in their place.
func (e *Exporter) exportTables(n *Node, manifest *model.Manifest, page ExportPage) error {
	lost := n.env.Tables.GetLostBlocks(page.Partition, manifest)
	readable := table.HideLostBlocks(manifest, lost, table.GapDeleted)
	for start, isDone := []byte(nil), false; !isDone; {
		entries, next, err := n.store.ExportKeys(page.Partition, readable, nil, model.KeyRange{Start: start})
		if corruption := table.AsCorruption(err); corruption != nil {
			if block := findLostBlock(n.store, corruption); !slices.ContainsFunc(lost, isSameBlock(block)) {
				lost = append(lost, block)
				slices.SortFunc(lost, model.LostBlock.Compare)
				readable = table.HideLostBlocks(manifest, lost, table.GapDeleted)
				continue
			}
		}
		if e.omit(err); err != nil {
			break
		}
		page.Entries = entries
		if err := e.Visit(&page); err != nil {
			return err
		}
		start, isDone = next, next == nil
	}
	for _, block := range lost {
		keys := manifest.FindAffectedKeys(block.Keys)
		e.omit(fmt.Errorf("partition %d lacks the keys from %q to %q, because block %d of table %v is damaged or missing",
			page.Partition, keys.Start, keys.End, block.Block, block.File))
	}
	return nil
}

func isSameBlock(block model.LostBlock) func(model.LostBlock) bool {
	return func(other model.LostBlock) bool { return other.Compare(block) == 0 }
}

// findLostBlock returns the block of corruption with its keys, which are those of the whole file if its index is damaged too.
func findLostBlock(store *table.Store, corruption *table.CorruptionError) model.LostBlock {
	block := model.LostBlock{File: corruption.File.ID, Block: corruption.Block, Keys: table.GetFileKeys(&corruption.File)}
	if ranges, err := store.FindKeyRanges(corruption.Partition, &corruption.File, []int64{corruption.Block}); err == nil {
		block.Keys = ranges[0]
	}
	return block
}
