package archiver

import (
	"cmp"
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

const minAuditInterval, maxAuditInterval = 3 * time.Second, 10 * time.Minute

// minLineageCheckInterval leaves the requests of a short retention to the partitions.
const minLineageCheckInterval = time.Minute

func (a *Archiver) getAuditInterval() time.Duration {
	return min(max(a.getRetention()/4, minAuditInterval), maxAuditInterval)
}

func (a *Archiver) getAuditUrgency(s *stream) urgency {
	if s.base == baseMissing || a.getSyncPhase(s) == syncUploadingTables {
		return notDue
	}
	return selectUrgency(s.base == baseUnknown || a.isSyncAwaitingAudit(s), a.env.Now() >= s.auditedAt+a.getAuditInterval())
}

// startAudit asks the store whether it can restore what the stream has uploaded.
func (a *Archiver) startAudit(s *stream, finish func(error)) {
	writer, record, through, startCount := s.writer, s.record, s.cursor.Decree, s.startCount
	syncGeneration := uint64(0)
	if a.isSyncAwaitingAudit(s) {
		syncGeneration = s.sync.generation
	}
	a.startSegment(s, func(err error) {
		if err != nil {
			finish(err)
			return
		}
		var audit *archive.Audit
		uploaded := s.checkpoints.archived
		// A sync fails if no upload of the replica's tables would supply the keys either.
		mustHaveKeys := syncGeneration != 0 && archive.HasLostKeys(s.replica.GetManifest())
		var lineage *model.Lineage
		if syncGeneration > a.checkedGeneration || a.env.Now() >= a.lineageCheckedAt+max(a.getAuditInterval(), minLineageCheckInterval) {
			lineage = a.storedLineage
		}
		a.runRequests(func() (err error) {
			if audit, err = a.archive.AuditPartition(writer, record, through, uploaded); err != nil {
				return err
			} else if audit.LacksKeys && mustHaveKeys {
				return fmt.Errorf("partition %d: %w", record.Partition, archive.ErrLostKeys)
			}
			return a.repairLineage(lineage)
		}, func() {
			if lineage != nil {
				a.checkedGeneration, a.lineageCheckedAt = max(a.checkedGeneration, syncGeneration), a.env.Now()
			}
			if s.isCurrent() && s.startCount == startCount && a.applyAudit(s, audit, through) && s.sync.generation == syncGeneration {
				s.sync.acceptCheckpoint(s.checkpoints.archived)
				a.jobs.exemptAllRequests(a.store.requestCount.Load())
				s.failures[jobCollection] = failure{} // The operator may have removed its cause.
			}
		}, finish)
	})
}

// applyAudit reports whether the archive is intact up to the decree through. Otherwise it has the missing part uploaded.
func (a *Archiver) applyAudit(s *stream, audit *archive.Audit, through model.Decree) (isIntact bool) {
	state := &s.checkpoints
	s.auditedAt = a.env.Now()
	checkpoint, previous := cmp.Or(audit.Checkpoint, &model.Manifest{}), cmp.Or(state.archived, &model.Manifest{})
	state.tables, state.archived = audit.Tables.SelectReusable(checkpoint, state.tables, previous), checkpoint
	// An earlier server may have archived those entries.
	state.writtenBytes, state.credit = max(state.writtenBytes, audit.SegmentSize), max(state.credit, (uploadFactor-logCopyCount)*audit.SegmentSize)
	if !audit.HasRecord {
		s.record = nil
	}
	reaches := func(decree model.Decree) bool { return decree == 0 || audit.Checkpoint != nil && audit.Head >= decree }
	if !reaches(through) {
		a.restartStream(s)
	}
	if s.base = baseArchived; !reaches(min(through, s.cursor.Decree)) {
		s.base = baseMissing
	}
	return audit.HasRecord && reaches(through)
}
