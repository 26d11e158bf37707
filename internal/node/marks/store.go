package marks

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/commit"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxKeptMarkCount is the number of newest marks that outlast both a reclamation of the log and the run, besides the recorded ones.
const maxKeptMarkCount = 256

// heldMark is the highest mark of one grant.
type heldMark struct {
	// HeldMark has no Content.
	model.HeldMark
	content heldContent
	// recordLSN locates the mark in this node's log.
	recordLSN wal.LSN
	// isFenced is set once the metadata leader has been told the mark. A later run accepts no mark of the grant anyway.
	isFenced bool
}

// Store holds the marks of other nodes. A run forgets none, because a late message could replace it with a lower one.
type Store struct {
	env     Environment
	byGrant map[model.GrantID]*heldMark
	// answers accompanies the next heartbeat.
	answers []model.RemoteMark
	// recorded is the last wire.MarkAssignment.Held. While it is nil, any mark may be needed.
	recorded *wire.GrantList
	// appended saves an allocation for each mark.
	appended model.HeldMark
}

// NewStore returns an empty Store.
func NewStore(env Environment) *Store {
	return &Store{env: env, byGrant: make(map[model.GrantID]*heldMark)}
}

func (s *Store) getOrCreateMark(grant model.GrantID) *heldMark {
	held := s.byGrant[grant]
	if held == nil {
		held = &heldMark{HeldMark: model.HeldMark{Mark: model.RemoteMark{Grant: grant}}}
		s.byGrant[grant] = held
	}
	return held
}

// HoldMark appends mark to the log, and confirms it to the node from once that record is durable.
func (s *Store) HoldMark(from model.NodeID, mark model.RemoteMark, content *model.MarkContent) {
	held := s.getOrCreateMark(mark.Grant)
	if held.isFenced {
		return
	}
	if !s.env.Replicas.HasSpace() {
		s.env.ScheduleReport() // The sender's writes wait until the metadata leader learns of the full disk.
		return
	}
	if mark.LSN > held.Mark.LSN {
		s.appended = model.HeldMark{Mark: mark, TailEpoch: s.env.Replicas.Identity.TailEpoch, Content: *content}
		s.ReplayMark(s.env.Pipeline.Append(&model.LogHeader{Mark: &s.appended}, nil, commit.SyncNow), &s.appended)
	}
	s.env.Pipeline.RunWhenDurable(commit.SyncNow, func() { s.env.Replicas.GetOutbox(from, 0).Marks.Stored = mark })
}

// ApplyAssignment answers the queries of assignment, and adopts its list of recorded grants.
func (s *Store) ApplyAssignment(assignment *wire.MarkAssignment) {
	if assignment.Held != nil {
		s.recorded = assignment.Held
		s.releaseKeys(s.recorded.KeyGrants)
	}
	for _, grant := range assignment.Queries {
		held := s.getOrCreateMark(grant)
		held.isFenced, s.answers = true, append(s.answers, s.getUsableMark(held))
		s.env.ScheduleReport()
	}
}

// TakeAnswers returns the answers for the next heartbeat.
func (s *Store) TakeAnswers() (answers []model.RemoteMark) {
	answers, s.answers = s.answers, nil
	return answers
}

func (s *Store) getUsableMark(held *heldMark) model.RemoteMark {
	answer := held.Mark
	if s.env.Replicas.Identity.GetTail(held.TailEpoch) == model.TailUnbounded {
		answer.LSN = 0 // A higher mark may be among the lost records.
	}
	return answer
}

// ListUsableMarks returns what the node would answer for each grant. It fences none.
func (s *Store) ListUsableMarks() (marks []model.RemoteMark) {
	for _, grant := range slices.Sorted(maps.Keys(s.byGrant)) {
		marks = append(marks, s.getUsableMark(s.byGrant[grant]))
	}
	return marks
}

// ReplayMark takes the mark that the log record recordLSN has stored.
func (s *Store) ReplayMark(recordLSN wal.LSN, stored *model.HeldMark) {
	if held := s.getOrCreateMark(stored.Mark.Grant); stored.Mark.LSN > held.Mark.LSN {
		held.Mark, held.TailEpoch, held.recordLSN = stored.Mark, stored.TailEpoch, recordLSN
		held.content.mergeContent(&stored.Content)
	}
}

// AppendRecords appends the records of the marks that a side file must hold.
func (s *Store) AppendRecords(records []wal.Record) []wal.Record {
	newest := slices.SortedFunc(maps.Values(s.byGrant), func(a, b *heldMark) int { return cmp.Compare(b.recordLSN, a.recordLSN) })
	for index, held := range newest {
		isNeeded := index < maxKeptMarkCount || s.recorded == nil || slices.Contains(s.recorded.Grants, held.Mark.Grant)
		if held.Mark.LSN != 0 && isNeeded {
			merged := &model.HeldMark{Mark: held.Mark, TailEpoch: held.TailEpoch, Content: held.content.encodeContent()}
			records = append(records, wal.Record{LSN: held.recordLSN, Header: model.Append(nil, &model.LogHeader{Mark: merged})})
		}
	}
	return records
}
