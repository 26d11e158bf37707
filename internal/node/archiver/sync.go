package archiver

import (
	"errors"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// syncTimeout is how long a sync continues after its last poll.
const syncTimeout = 5 * time.Second

// syncPhase is a stream's progress toward its syncTarget.
type syncPhase uint8

const (
	syncIdle syncPhase = iota
	// syncAuditing begins with a sync, and after each checkpoint. It waits for the batches, and then for an audit.
	syncAuditing
	// syncUploadingTables follows an audit that has found another checkpoint.
	syncUploadingTables
	syncDone
)

// syncState numbers the operators' requests. A later one includes the earlier ones.
type syncState struct {
	generation uint64
	polledAt   time.Duration
}

// syncTarget is what a replica held when a sync reached it.
type syncTarget struct {
	generation uint64
	phase      syncPhase
	committed  model.Decree
	manifest   *model.Manifest
}

// StartSync has every stream store its committed entries and its tables, and confirm that by a listing.
func (a *Archiver) StartSync() {
	a.sync.generation++
	a.backlog.AwaitItems()
	a.spool.AwaitItems()
}

// IsSyncAwaitingBacklog reports whether the archive may lack entries that the node had released before the last sync. They
// can fill a gap before the start of their server's stream.
func (a *Archiver) IsSyncAwaitingBacklog() bool {
	return a.backlog.HasAwaitedItem() || a.spool.HasAwaitedItem()
}

// PollSync continues the last sync, and returns the partitions that are done.
func (a *Archiver) PollSync() (archived []wire.Progress) {
	a.sync.polledAt = a.env.Now()
	for _, s := range a.streams {
		if !s.isCurrent() {
			continue
		}
		if s.sync.generation != a.sync.generation {
			s.sync = syncTarget{a.sync.generation, syncAuditing, s.replica.GetCommitted().Decree, s.replica.GetManifest()}
		}
		if s.sync.phase == syncDone && s.record != nil && s.listedGeneration == a.sync.generation {
			archived = append(archived, s.replica.GetProgress())
		}
	}
	return archived
}

// IsForked reports whether a served partition has a fork marker, so that no sync can finish.
func (a *Archiver) IsForked() bool {
	return slices.ContainsFunc(a.streams, func(s *stream) bool {
		return s.isCurrent() && errors.Is(s.failures[jobRecord].err, archive.ErrForked)
	})
}

func (a *Archiver) getSyncPhase(s *stream) syncPhase {
	if a.env.Now() > a.sync.polledAt+syncTimeout {
		return syncIdle
	}
	return s.sync.phase
}

func (a *Archiver) isSyncAwaitingBatch() bool {
	return slices.ContainsFunc(a.streams, func(s *stream) bool {
		phase := a.getSyncPhase(s)
		return phase == syncAuditing && s.cursor.Decree < s.sync.committed || phase != syncIdle && s.listedGeneration != a.sync.generation && a.env.HasLease()
	})
}

func (a *Archiver) isSyncAwaitingAudit(s *stream) bool {
	return a.getSyncPhase(s) == syncAuditing && s.cursor.Decree >= s.sync.committed
}

// acceptCheckpoint takes the newest checkpoint of an intact archive.
func (t *syncTarget) acceptCheckpoint(archived *model.Manifest) {
	if t.phase != syncAuditing {
		return
	}
	if t.phase = syncUploadingTables; archived.Position.Decree > t.manifest.Position.Decree || archived.GetDigest() == t.manifest.GetDigest() {
		t.phase = syncDone
	}
}

// replaceCheckpoint takes a checkpoint that was uploaded after the sync began.
func (t *syncTarget) replaceCheckpoint(uploaded *model.Manifest) {
	if t.phase == syncAuditing || t.phase == syncUploadingTables {
		t.phase, t.manifest = syncAuditing, uploaded
	}
}
