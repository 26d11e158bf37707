package node

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxKeptMarkCount is the number of newest marks that outlast both a reclamation of the log and the run, besides the recorded ones.
const maxKeptMarkCount = 256

// heldMark is the highest mark of one grant.
type heldMark struct {
	model.HeldMark
	// recordLSN locates the mark in this node's log.
	recordLSN wal.LSN
	// isFenced is set once the metadata leader has been told the mark. A later run accepts no mark of the grant anyway.
	isFenced bool
}

// markStore holds the marks of other nodes. A run forgets none, because a late message could replace it with a lower one.
type markStore struct {
	byGrant map[model.GrantID]*heldMark
	// answers accompanies the next heartbeat.
	answers []model.RemoteMark
	// recorded is the last wire.MarkAssignment.Held. While it is nil, any mark may be needed.
	recorded *wire.GrantList
}

func (s *markStore) getOrCreateMark(grant model.GrantID) *heldMark {
	held := s.byGrant[grant]
	if held == nil {
		if s.byGrant == nil {
			s.byGrant = make(map[model.GrantID]*heldMark)
		}
		held = &heldMark{HeldMark: model.HeldMark{Mark: model.RemoteMark{Grant: grant}}}
		s.byGrant[grant] = held
	}
	return held
}

// holdMark appends mark to the log, and confirms it to the node from once that record is prepared.
func (n *Node) holdMark(from model.NodeID, mark model.RemoteMark) {
	held := n.heldMarks.getOrCreateMark(mark.Grant)
	if held.isFenced || !n.HasSpace() {
		return
	}
	if mark.LSN > held.Mark.LSN {
		held.HeldMark = model.HeldMark{Mark: mark, TailEpoch: n.identity.current.TailEpoch}
		held.recordLSN = n.appendRecord(&model.LogHeader{Mark: &held.HeldMark}, nil)
	}
	n.runWhenDurable(func() { replicaHost{n}.GetOutbox(from, 0).Marks.Stored = mark })
}

func (n *Node) answerMarkQueries(queries []model.GrantID) {
	for _, grant := range queries {
		held := n.heldMarks.getOrCreateMark(grant)
		held.isFenced, n.heldMarks.answers, n.lease.reportDue = true, append(n.heldMarks.answers, n.getUsableMark(held)), true
	}
}

func (n *Node) getUsableMark(held *heldMark) model.RemoteMark {
	answer := held.Mark
	if n.identity.current.GetTail(held.TailEpoch) == model.TailUnbounded {
		answer.LSN = 0 // A higher mark may be among the lost records.
	}
	return answer
}

// listUsableMarks returns what the node would answer for each grant. It fences none.
func (n *Node) listUsableMarks() (marks []model.RemoteMark) {
	for _, grant := range slices.Sorted(maps.Keys(n.heldMarks.byGrant)) {
		marks = append(marks, n.getUsableMark(n.heldMarks.byGrant[grant]))
	}
	return marks
}

func (s *markStore) replayMark(recordLSN wal.LSN, stored *model.HeldMark) {
	if held := s.getOrCreateMark(stored.Mark.Grant); stored.Mark.LSN > held.Mark.LSN {
		held.HeldMark, held.recordLSN = *stored, recordLSN
	}
}

// appendRecords appends the records of the marks that a side file must hold.
func (s *markStore) appendRecords(records []wal.Record) []wal.Record {
	newest := slices.SortedFunc(maps.Values(s.byGrant), func(a, b *heldMark) int { return cmp.Compare(b.recordLSN, a.recordLSN) })
	for index, held := range newest {
		isNeeded := index < maxKeptMarkCount || s.recorded == nil || slices.Contains(s.recorded.Grants, held.Mark.Grant)
		if held.Mark.LSN != 0 && isNeeded {
			records = append(records, wal.Record{LSN: held.recordLSN, Header: model.Append(nil, &model.LogHeader{Mark: &held.HeldMark})})
		}
	}
	return records
}
