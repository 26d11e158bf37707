package recovery

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// MarkVerdict is what remote marks show about the log of one ended run. Of several marks, the highest verdict applies.
type MarkVerdict uint8

// Mark verdicts.
const (
	// MarkUnknown: no holder has supplied a mark.
	MarkUnknown MarkVerdict = iota
	// MarkReached: the log has every record that the run acknowledged.
	MarkReached
	// MarkMissed: the log has lost synced records.
	MarkMissed
)

// JudgeMark compares the mark that a holder of the recorded generation has supplied with the end of run.
func JudgeMark(run *model.MarkedRun, mark model.RemoteMark) MarkVerdict {
	switch {
	case mark.LSN == 0:
		return MarkUnknown
	case mark.LSN <= run.End:
		return MarkReached
	default:
		return MarkMissed
	}
}

// MarkVerdicts holds the verdicts on ended runs. It may be nil.
type MarkVerdicts map[model.RunID]MarkVerdict

// applyMarks gives a witness the verdict on the run that holds its role in record. No other run has acknowledged an entry
// that the last seal does not cover.
func (s *Survivor) applyMarks(record *model.Record, verdicts MarkVerdicts) {
	if grant := record.FindCopy(s.Member.Node); s.Witness && grant != nil && grant.Role.IsMember() {
		s.Mark = verdicts[grant.Run]
	}
	if s.Mark == MarkMissed {
		s.Witness, s.Tail = false, model.TailUnverified
	}
}

// ReliesOnMark reports whether the only witness has restarted and reaches its remote mark. It then has every write, but may
// be a copy of a process that still runs.
func (d *Decision) ReliesOnMark() bool {
	index := slices.IndexFunc(d.Survivors, func(s Survivor) bool { return s.Mark == MarkReached })
	return d.IsFromDisks && index >= 0 &&
		!slices.ContainsFunc(d.Survivors, func(s Survivor) bool { return s.Member != d.Survivors[index].Member && s.Witness })
}
