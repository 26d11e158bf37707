package transfer

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/bufferpool"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// An ordinary repair gives up on a slow or failing store within seconds, with the same result as if the store lacked the
// table. The repair before a deletion awaits each answer, and reports a failure.

// archiveRepairRead is one request for lost blocks.
type archiveRepairRead struct {
	source *archive.Archive
	lost   *LostFile
	span   table.Span
}

// archiveRepair is a running call of RepairFromArchive.
type archiveRepair struct {
	reads      []archiveRepairRead
	onAnswer   func()
	hasWritten bool
	err        error
}

// RepairFromArchive copies the lost blocks of manifest's files from the archived tables, one request at a time and without a
// timeout. It calls onAnswer after each request. done receives nil if the archive has no further intact copy of those blocks.
func (m *Manager) RepairFromArchive(partition model.PartitionID, manifest *model.Manifest, onAnswer func(), done func(error)) {
	repair := &archiveRepair{onAnswer: onAnswer}
	for _, file := range manifest.Files {
		lost := m.FindLostFile(partition, &file)
		for _, source := range m.listArchives(partition, file.ID) {
			// Pages precede the blocks that they cover.
			for _, span := range slices.Backward(lost.GetSpans()) {
				for end := span.GetEnd(); end > span.First; {
					count := min(end-span.First, max(maxRequestSize/file.BlockSize, 1))
					end -= count
					repair.reads = append(repair.reads, archiveRepairRead{source, lost, table.Span{First: end, Count: count}})
				}
			}
		}
	}
	m.RunLater(func() {
		m.continueArchiveRepair(repair, func() {
			if repair.hasWritten {
				m.RetryLostBlocks(partition, manifest, nil, func() { done(repair.err) }) // It finds the written blocks intact.
			} else {
				done(repair.err)
			}
		})
	})
}

// continueArchiveRepair performs repair.reads, and then calls done.
func (m *Manager) continueArchiveRepair(repair *archiveRepair, done func()) {
	if len(repair.reads) == 0 {
		done()
		return
	}
	read := repair.reads[0]
	repair.reads = repair.reads[1:]
	partition, file := read.lost.key.Partition, read.lost.file
	request, reply := &wire.BlockRequest{Partition: partition, File: file, First: read.span.First, Count: read.span.Count}, &wire.BlockReply{}
	var err error
	m.Host.Go(func() { err = readArchivedBlocks(read.source, request, reply) }, func() {
		repair.onAnswer()
		repair.err = cmp.Or(repair.err, err)
		if reply.Presence != wire.FileComplete {
			repair.reads = slices.DeleteFunc(repair.reads, func(other archiveRepairRead) bool {
				return other.source == read.source && (err != nil || other.lost == read.lost)
			})
		}
		if len(reply.Extents) == 0 || m.lostFiles[read.lost.key] != read.lost {
			bufferpool.Put(reply.Buffer)
			m.continueArchiveRepair(repair, done)
			return
		}
		unpin := m.PinFiles(partition, file)
		m.urgentPool.Submit(func() error {
			_, err := m.Store.WriteExtent(partition, &file, reply.Extents[0])
			return err
		}, func(err error) {
			unpin()
			bufferpool.Put(reply.Buffer)
			repair.hasWritten, repair.err = true, cmp.Or(repair.err, err)
			m.continueArchiveRepair(repair, done)
		})
	})
}
