package archiver

import (
	"cmp"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// baseState tells whether the archive leads to the position at which a stream started.
type baseState uint8

const (
	// baseUnknown begins when a stream starts, unless that is at the empty history. An audit ends it.
	baseUnknown baseState = iota
	// baseMissing begins when an audit finds a gap that the replica's entries cannot fill. A checkpoint ends it.
	baseMissing
	baseArchived
)

// stream is the uploads of one partition's server under one ballot.
type stream struct {
	replica *replica.Replica
	writer  archive.Writer
	// record is the one that the archive has, or nil. No segment or checkpoint precedes it.
	record *model.Record
	base   baseState
	// hasCheckedSeals is set once Archive.CheckSeals has passed.
	hasCheckedSeals bool
	// conflictAt is when a listing first showed a higher ballot or a fork marker, or 0.
	conflictAt time.Duration
	// conflictDecree is the committed decree at conflictAt.
	conflictDecree model.Decree
	// Batches have stored the entries from start to cursor.
	start, cursor model.Position
	// startCount counts the calls of restartStream. Each voids what the running jobs learn about the base.
	startCount int
	// completeAt is when the archive last held every committed entry, or the start of the stream until hasBeenComplete is set.
	completeAt      time.Duration
	hasBeenComplete bool
	// listedGeneration is the newest sync after whose start a stored batch has listed the partition as served.
	listedGeneration uint64
	// isListed is set once any stored batch has done so.
	isListed bool
	// isEnded is set once the replica has lost the role.
	isEnded bool

	buffer                 segmentBuffer
	checkpoints            checkpointState
	auditedAt, collectedAt time.Duration
	hasCollected           bool
	sync                   syncTarget
	// nextKind has the next turn.
	nextKind  jobKind
	isRunning [jobKindCount]bool
	failures  [jobKindCount]failure
}

// updateStreams gives a stream to each of replicas that serves its partition, and ends the others.
func (a *Archiver) updateStreams(replicas []*replica.Replica) {
	previous, now := a.streams, a.env.Now()
	for _, s := range previous {
		s.isEnded = true
	}
	a.streams = make([]*stream, 0, len(previous))
	for _, r := range replicas {
		if !r.GetRole().IsServer() {
			continue
		}
		s := a.byPartition[r.GetPartition()]
		if s == nil || s.replica != r || s.writer.Ballot != r.GetRecord().Ballot {
			s = a.newStream(r)
		}
		s.isEnded, a.streams = false, append(a.streams, s)
		if s.record != nil && !hasSameApprovals(s.record, r.GetRecord()) {
			s.record = nil
		}
		s.noteCursor(r.GetCommitted().Decree, now)
	}
	for _, s := range previous {
		if partition := s.replica.GetPartition(); s.isEnded {
			if s.checkpoints.releasePin(); a.byPartition[partition] == s {
				delete(a.byPartition, partition)
				a.keepFormerStream(s)
			}
		}
	}
}

func hasSameApprovals(a, b *model.Record) bool {
	return a.GetNextDeletionSequence() == b.GetNextDeletionSequence() && len(a.AcceptedBlocks) == len(b.AcceptedBlocks) &&
		a.LastSeal() == b.LastSeal() && len(a.Contradictions) == len(b.Contradictions)
}

func (a *Archiver) newStream(r *replica.Replica) *stream {
	now := a.env.Now()
	s := &stream{replica: r, completeAt: now, auditedAt: now, collectedAt: now}
	s.checkpoints = checkpointState{archived: &model.Manifest{}, archivedAt: now, tables: archive.TableSet{}}
	a.restartStream(s)
	s.writer = archive.Writer{
		Ballot: r.GetRecord().Ballot, Node: uint64(a.env.Node), Run: a.env.Identity.Run, FirstSequence: a.batches.sequence, Start: s.cursor.Decree,
	}
	a.byPartition[r.GetPartition()] = s
	return s
}

// restartStream moves the cursor before the oldest entry in memory. The archive ignores duplicates, so no read delays the next batch.
func (a *Archiver) restartStream(s *stream) {
	s.startCount++
	if s.cursor, s.base = a.backlog.FindStart(s.replica), baseUnknown; s.cursor.Decree == 0 {
		s.base = baseArchived
	}
	s.start = s.cursor
}

// isCurrent reports whether the replica still has the stream's role, which can end between two ticks.
func (s *stream) isCurrent() bool {
	return !s.isEnded && s.replica.GetRole().IsServer() && s.replica.GetRecord().Ballot == s.writer.Ballot
}

// noteCursor takes the committed decree at an earlier time.
func (s *stream) noteCursor(committed model.Decree, committedAt time.Duration) {
	if s.cursor.Decree >= committed && s.record != nil && s.base == baseArchived {
		s.completeAt, s.hasBeenComplete = max(s.completeAt, committedAt), true
	}
}

// firstUploadTimeout is how long a new stream presumes that the former server has archived the entries that precede it.
const firstUploadTimeout = 5 * time.Second

// getLag bounds the time since the archive held every committed entry of s. A new stream does not know how far the former server got.
// So if the store fails or is slow, the bound is the age of the oldest entry that the stream has yet to upload.
func (a *Archiver) getLag(s *stream, hasFailure bool) time.Duration {
	lag := a.env.Now() - s.completeAt
	if s.hasBeenComplete || !hasFailure && lag <= firstUploadTimeout || !s.isCurrent() {
		return lag
	}
	if entries := a.backlog.ListEntries(s.replica, s.cursor.Decree); len(entries) > 0 && entries[0].Time > 0 {
		lag = max(lag, time.Duration(a.env.GetWallTime()-entries[0].Time))
	}
	return lag
}

func (s *stream) describeFailure(now time.Duration) (text string) {
	for kind := range s.failures {
		text = cmp.Or(text, s.failures[kind].describe(now))
	}
	return text
}
