package holder

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// Directory holds the package's files within a node's data directory.
	Directory   = "metadata"
	catalogFile = Directory + "/catalog"
	// A segment has 1/segmentLogDivisor of the setting log_size, and at least minSegmentSize.
	segmentLogDivisor = 64
	minSegmentSize    = 64 << 10
	maxSegmentSize    = 4 << 20
	// entrySegmentCount is the number of segments that entries may fill before the node asks for a snapshot, unless that is larger.
	entrySegmentCount = 2
)

// store is the files. Its methods block, and are never called concurrently.
type store struct {
	fileSystem  vfs.FS
	clusterID   string
	segmentSize int64
	// lastSalt is random in each run.
	lastSalt uint64
	// catalog includes the frames that the catalog file lacks. Unless isCatalogSynced is set, the file also lacks a change
	// that must precede the next frame.
	catalog         catalog
	isCatalogSynced bool
	// isInheritedSynced is set once the files that an earlier run wrote are known to be durable.
	isInheritedSynced bool
	// isLastSegmentClosed is set after a loss, because a scan ends at the first lost frame.
	isLastSegmentClosed bool
	// localErr is the last failure of runWrite that needs an operator, until a write succeeds.
	localErr error
	// index is the result of the last listing.
	index logIndex
}

func formatSegmentName(fileIndex int) string {
	return fmt.Sprintf("%s/segment-%d", Directory, fileIndex)
}

// openStore reads the catalog and the last segment. It changes no file.
func openStore(options Options) (*store, error) {
	s := &store{fileSystem: vfs.NewRelocating(options.FS), clusterID: options.Owner.ClusterID, lastSalt: uint64(options.Run)}
	s.segmentSize = min(max(options.LogSize/segmentLogDivisor/vfs.SectorSize*vfs.SectorSize, minSegmentSize), maxSegmentSize)
	if _, err := s.fileSystem.List(Directory); err != nil && !errors.Is(err, fs.ErrNotExist) { // It finds the relocated files.
		return nil, fmt.Errorf("read the directory %s: %w", Directory, err)
	}
	data, isDegraded, err := vfs.ReadMirrored(s.fileSystem, catalogFile)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = s.checkMissingCatalog()
	case errors.Is(err, vfs.ErrCorrupt):
		s.noteLoss(err.Error())
		return s, nil
	case err == nil:
		s.isCatalogSynced, err = !isDegraded, model.Decode(data, &s.catalog)
	}
	if last := s.getLastSegment(); err == nil && last != nil {
		err = s.scanSegment(*last, func(location frameLocation, content *batch) {
			if location.offset >= last.End {
				s.noteFrame(location.size, content)
			}
		})
	}
	if err != nil {
		return nil, fmt.Errorf("read the directory %s: %w", Directory, err)
	}
	return s, nil
}

// checkMissingCatalog notes a loss if the first segment file has had a frame, which a catalog always precedes.
func (s *store) checkMissingCatalog() error {
	if _, err := s.fileSystem.Stat(formatSegmentName(0)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	sectors, _, err := s.readSectors(segment{}, 0, 2*vfs.SectorSize)
	if slices.ContainsFunc(sectors.data, func(value byte) bool { return value != 0 }) {
		s.noteLoss(fmt.Sprintf("%s is missing, and %s has data", catalogFile, formatSegmentName(0)))
	}
	return err
}

// repairCatalog rewrites a catalog file that is missing or damaged. The next run would otherwise lose every segment.
func (s *store) repairCatalog() error {
	if len(s.catalog.Segments) == 0 {
		return nil
	}
	_, isDegraded, err := vfs.ReadMirrored(s.fileSystem, catalogFile)
	if !isDegraded && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, vfs.ErrCorrupt) {
		return err
	}
	s.isCatalogSynced = false
	return s.runWrite(s.storeCatalog)
}

func (s *store) getLastSegment() *segment {
	if len(s.catalog.Segments) == 0 {
		return nil
	}
	return &s.catalog.Segments[len(s.catalog.Segments)-1]
}

func (s *store) getEntryLimit() int64 {
	return max(entrySegmentCount*s.segmentSize, s.catalog.SnapshotSize)
}

func (s *store) getSummary() Summary {
	stored := &s.catalog
	return Summary{
		Confirmed: stored.Confirmed, Base: stored.Base, Newest: stored.Newest, Loss: stored.Loss,
		NeedsSnapshot: stored.Loss != "" || stored.EntrySize >= s.getEntryLimit(), Origin: cmp.Or(stored.Owner, &Owner{}).Origin, LocalErr: s.localErr,
	}
}

func (s *store) noteLoss(cause string) {
	s.isLastSegmentClosed = true
	s.catalog.Loss, s.catalog.LossEnd, s.isCatalogSynced = cause, model.Revision{}, false
}

// noteFrame accounts for a frame at the end of the last segment.
func (s *store) noteFrame(size int64, content *batch) {
	stored, last := &s.catalog, s.getLastSegment()
	last.End += size
	stored.EntrySize += size
	for _, entry := range content.Entries {
		last.addRevision(entry.Revision)
	}
	for _, chunk := range content.Chunks {
		last.addRevision(chunk.Snapshot.Revision)
		stored.SnapshotSize, stored.EntrySize = int64(chunk.Snapshot.Size), stored.EntrySize-int64(len(chunk.Data))
	}
	stored.Newest = model.GetLaterRevision(stored.Newest, last.Newest)
	stored.raiseConfirmed(content.Confirmed)
}

// writeRequests syncs the content of requests as one frame.
func (s *store) writeRequests(requests []*wire.HoldRequest) error {
	if err := s.syncInheritedFiles(); err != nil {
		return err
	}
	var content batch
	for _, request := range requests {
		s.noteOwner(request)
		if s.catalog.applyBase(request) {
			s.isCatalogSynced = false
		}
		content.Confirmed, content.Entries = model.GetLaterRevision(content.Confirmed, request.Confirmed), append(content.Entries, request.Entries...)
		if request.Chunk != nil {
			content.Chunks = append(content.Chunks, *request.Chunk)
		}
	}
	if len(content.Entries)+len(content.Chunks) == 0 {
		return s.syncCatalog()
	}
	payload := model.Append(nil, &content)
	size := getFrameSize(len(payload))
	if last := s.getLastSegment(); last == nil || s.isLastSegmentClosed || last.End > 0 && last.End+size > s.segmentSize {
		if err := s.addSegment(); err != nil {
			return err
		}
	}
	// The catalog precedes the frame, which may overwrite a segment that the previous catalog lists.
	if err := s.syncCatalog(); err != nil {
		return err
	}
	if err := s.writeFrame(payload); err != nil {
		return err
	}
	s.noteFrame(size, &content)
	return nil
}

// syncInheritedFiles makes durable what the start has read. The previous run may have been killed before a sync.
func (s *store) syncInheritedFiles() error {
	if last := s.getLastSegment(); last != nil && !s.isInheritedSynced {
		file, err := s.fileSystem.Open(formatSegmentName(last.FileIndex))
		if err == nil {
			err = errors.Join(vfs.SyncInheritedFile(file), file.Close(), s.fileSystem.SyncDirectory(Directory))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	s.isInheritedSynced = true
	return nil
}

func (s *store) syncCatalog() error {
	if s.isCatalogSynced {
		return nil
	}
	_, err := s.fileSystem.Stat(catalogFile)
	if errors.Is(err, fs.ErrNotExist) {
		err = s.fileSystem.MakeDirectory(Directory)
	}
	if err == nil {
		err = vfs.OverwriteMirrored(s.fileSystem, catalogFile, model.Append(nil, &s.catalog), vfs.MirrorAdjacent)
	}
	s.isCatalogSynced = err == nil
	return err
}

func (s *store) writeFrame(payload []byte) (err error) {
	last := s.getLastSegment()
	file, err := s.fileSystem.Open(formatSegmentName(last.FileIndex))
	if errors.Is(err, fs.ErrNotExist) {
		s.noteLoss(err.Error())
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	file = vfs.UseDirectWrites(file)
	return vfs.WriteDurablyAt(file, encodeFrame(last.Salt, last.End, payload), last.End)
}

// addSegment starts a segment in the first unused file.
func (s *store) addSegment() error {
	if err := s.allocateReserve(); err != nil {
		return err
	}
	fileIndex := 0
	for slices.ContainsFunc(s.catalog.Segments, func(held segment) bool { return held.FileIndex == fileIndex }) {
		fileIndex++
	}
	if _, err := s.fileSystem.Stat(formatSegmentName(fileIndex)); err != nil || fileIndex >= s.catalog.FileCount {
		if err := s.createFiles(fileIndex, fileIndex+1); err != nil {
			return err
		}
	}
	s.lastSalt, s.isLastSegmentClosed = xxh3.HashSeed(nil, s.lastSalt), false
	s.catalog.Segments, s.isCatalogSynced = append(s.catalog.Segments, segment{FileIndex: fileIndex, Salt: s.lastSalt}), false
	return nil
}

// countReservedFiles returns the number of files for the entries between two snapshots, and for both of those.
func (s *store) countReservedFiles() int {
	return int((s.getEntryLimit()+2*s.catalog.SnapshotSize)/s.segmentSize) + 2
}

func (s *store) lacksReserve() bool { return s.catalog.FileCount < s.countReservedFiles() }

// storeReserve allocates the reserve, and the catalog that lists it. It writes nothing to a disk that lacks the space.
func (s *store) storeReserve() error {
	if err := s.allocateReserve(); err != nil || s.lacksReserve() {
		return err
	}
	return s.storeCatalog()
}

func (s *store) storeCatalog() error {
	if err := s.syncInheritedFiles(); err != nil {
		return err
	}
	return s.syncCatalog()
}

// allocateReserve creates the unused files, unless they would take over half of the free space.
func (s *store) allocateReserve() error {
	first, end := s.catalog.FileCount, s.countReservedFiles()
	if freeBytes, err := s.fileSystem.GetFreeBytes(); err != nil || first >= end || freeBytes < 2*int64(end-first)*s.segmentSize {
		return err
	}
	return s.createFiles(first, end)
}

// createFiles allocates the segment files with the indexes from first to end.
func (s *store) createFiles(first, end int) error {
	var files []vfs.File
	err := s.fileSystem.MakeDirectory(Directory)
	for fileIndex := first; fileIndex < end && err == nil; fileIndex++ {
		var file vfs.File
		if file, err = s.fileSystem.Create(formatSegmentName(fileIndex)); err != nil {
			break
		}
		if files, err = append(files, file), vfs.Allocate(file, s.segmentSize); vfs.IsFull(err) {
			err = file.Truncate(0) // The file then grows with its frames, for which the disk may still have space.
		}
	}
	for _, file := range files { // The syncs follow all allocations, so they share one commit of the file system's journal.
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err == nil {
		err = s.fileSystem.SyncDirectory(Directory)
	}
	if err == nil {
		s.catalog.FileCount, s.isCatalogSynced = max(s.catalog.FileCount, end), false
	}
	return err
}
