package archiver

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

const (
	// uploadFactor is the uploaded bytes per written byte up to which checkpoints are archived. Each entry takes logCopyCount of them.
	uploadFactor, logCopyCount = 5, 2
	// A checkpoint is due after 1/checkpointsPerRetention of the retention, or after writes of 1/checkpointSizeDivisor of the memory table.
	checkpointsPerRetention, checkpointSizeDivisor = 32, 6
)

var errTablesReleased = errors.New("the disk space is low, so the tables of an unfinished upload were deleted")

// checkpointState selects the checkpoints that a stream archives.
type checkpointState struct {
	// archived is the newest checkpoint in the archive, and tables those that need no upload.
	archived   *model.Manifest
	archivedAt time.Duration
	tables     archive.TableSet
	// writtenBytes counts the writes since then, and credit the bytes of tables that they permit.
	writtenBytes, credit int64
	// unpin is set while an upload protects its tables.
	unpin func()
}

func (c *checkpointState) addWrites(writtenBytes, chunkSize int64) {
	c.writtenBytes += writtenBytes
	c.credit += max(uploadFactor*writtenBytes-logCopyCount*chunkSize, writtenBytes)
}

func (c *checkpointState) countMissingBytes(manifest *model.Manifest) (size int64) {
	for index := range manifest.Files {
		if file := &manifest.Files[index]; !c.tables.Contains(file) {
			size += file.Size
		}
	}
	return size
}

func (c *checkpointState) releasePin() {
	if c.unpin != nil {
		c.unpin()
		c.unpin = nil
	}
}

// releasePinsIfSpaceIsLow leaves a slow upload only the one table that it is reading.
func (a *Archiver) releasePinsIfSpaceIsLow() {
	if a.jobs.runningCounts[jobCheckpoint] > 0 && a.env.Tables.IsSpaceLow(&model.Manifest{}) {
		for _, s := range a.streams {
			s.checkpoints.releasePin()
		}
	}
}

func (a *Archiver) getCheckpointUrgency(s *stream) urgency {
	state, manifest := &s.checkpoints, s.replica.GetManifest()
	switch {
	case s.base == baseUnknown:
		return notDue
	case s.base == baseMissing || a.getSyncPhase(s) == syncUploadingTables || manifest.DeletionSequence > state.archived.DeletionSequence:
		return urgent
	case archive.HasLostKeys(manifest):
		return notDue
	}
	isDue := a.env.Now() >= state.archivedAt+a.getRetention()/checkpointsPerRetention || state.writtenBytes >= a.getBufferLimit()/checkpointSizeDivisor
	return selectUrgency(false, isDue && manifest.Position.Decree > state.archived.Position.Decree && state.countMissingBytes(manifest) <= state.credit)
}

// startCheckpoint uploads the tables of the replica's checkpoint that the store lacks, and then its manifest.
func (a *Archiver) startCheckpoint(s *stream, finish func(error)) {
	state, partition, manifest, ballot := &s.checkpoints, s.replica.GetPartition(), s.replica.GetManifest(), s.writer.Ballot
	if !s.replica.GetRecord().IsValid(manifest.Position, manifest.Position.Decree) {
		s.replica.RequestCheckpoint()
		finish(fmt.Errorf("the checkpoint of partition %d precedes a pruned approval, so the upload waits for a flush", partition))
		return
	}
	startCount, syncGeneration := s.startCount, s.sync.generation
	state.unpin = a.env.Tables.PinManifest(partition, manifest)
	a.uploadTables(s, manifest.Files, func(err error) {
		if state.releasePin(); err != nil {
			finish(fmt.Errorf("checkpoint of partition %d: %w", partition, err))
			return
		}
		a.runRequests(func() error { return a.archive.PutCheckpoint(partition, ballot, manifest) }, func() {
			state.archived, state.archivedAt, state.writtenBytes, state.credit = manifest, a.env.Now(), 0, 0
			if s.startCount == startCount {
				s.base = baseArchived
			}
			if s.sync.generation == syncGeneration {
				s.sync.replaceCheckpoint(manifest)
			}
		}, finish)
	})
}

func (a *Archiver) uploadTables(s *stream, files []model.TableFile, done func(error)) {
	for len(files) > 0 && s.checkpoints.tables.Contains(&files[0]) {
		files = files[1:]
	}
	partition, tables := s.replica.GetPartition(), a.env.Tables
	switch {
	case len(files) == 0:
		done(nil)
		return
	case s.isEnded || s.checkpoints.unpin == nil && !tables.HasFiles(partition, &model.Manifest{Files: files}):
		done(errTablesReleased)
		return
	}
	file, unpin := &files[0], tables.PinFiles(partition, files[0])
	sleep := a.options.Sleep
	if a.getSyncPhase(s) != syncIdle {
		sleep = nil
	}
	// The store's error stays apart, because the pool takes some errors for those of the node's own disk.
	var storeErr error
	tables.RunWithRepair(&a.tablePool, func() error {
		reader := &blockReader{store: tables.Store, partition: partition, file: file, sleep: sleep}
		storeErr = a.archive.PutTable(partition, file, reader)
		return reader.close()
	}, func(err error) {
		if unpin(); cmp.Or(err, storeErr) != nil {
			done(cmp.Or(err, storeErr))
			return
		}
		s.checkpoints.tables.Add(file)
		a.uploadTables(s, files[1:], done)
	})
}
