package recovery

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Survivor is one node's evidence after clipping. All survivors' logs are prefixes of one history.
type Survivor struct {
	model.Evidence
	// Witness is set for a member of the last write set, of the recorded generation, whose log has lost
	// no record that it cannot identify, and does not end below a remote mark.
	Witness bool
	// Mark is MarkMissed for a copy that only a mark keeps from being a witness, and otherwise MarkUnknown unless Witness is set.
	Mark MarkVerdict
	// isLastSpanClipped is set if the Time of the last span is that of a removed entry, and so only an upper bound.
	isLastSpanClipped bool
}

// getTimeAtOrBefore returns the latest timestamp that the survivor has for an entry up to decree, or 0.
func (s *Survivor) getTimeAtOrBefore(decree model.Decree) (latest int64) {
	if s.Checkpoint.Decree <= decree {
		latest = s.CheckpointTime
	}
	for index, span := range s.Spans {
		if span.Last.Decree <= decree && (!s.isLastSpanClipped || index < len(s.Spans)-1) {
			latest = span.Time
		}
	}
	return latest
}

// CountDamagedEntries returns the number of entries whose values are unreadable.
func (s *Survivor) CountDamagedEntries() (count int) {
	for _, span := range s.Spans {
		if span.Damaged {
			count += int(span.Last.Decree-span.First) + 1
		}
	}
	return count
}

// HasHistory reports whether the survivor holds every entry up to point intact and durably, and can remove any later one.
func (s *Survivor) HasHistory(point model.Position) bool {
	prepared := s.GetPrepared()
	isLonger := prepared.Decree > point.Decree && s.Committed.Decree <= point.Decree
	return (prepared == point || isLonger) && s.CountDamagedEntries() == 0 && !s.IsUnprepared
}

// NewSurvivor clips evidence as Decide does.
func NewSurvivor(record *model.Record, evidence model.Evidence) Survivor {
	return clipEvidence(record, evidence)
}

// clipEvidence removes from evidence every entry that the seals of record do not show to be valid.
func clipEvidence(record *model.Record, evidence model.Evidence) Survivor {
	survivor := Survivor{
		Evidence: evidence,
		Witness:  evidence.Tail != model.TailUnbounded && slices.Contains(record.WriteSet, evidence.Member),
	}
	survivor.Spans = nil
	for _, span := range evidence.Spans {
		bound, seal := record.GetDecreeBound(span.Last.Ballot)
		if span.Last.Decree <= bound {
			survivor.Spans = append(survivor.Spans, span)
			continue
		}
		if span.First <= bound && span.Last.Ballot != seal.Position.Ballot && seal.Pruned != model.PrunedNone {
			survivor.Spans = append(survivor.Spans, span) // clipUnprovenEntries shortens it.
		} else if span.First <= bound {
			span.Last, survivor.isLastSpanClipped = seal.Position, true
			survivor.Spans = append(survivor.Spans, span)
		}
		break
	}
	survivor.clipUnprovenEntries(record)
	if prepared := survivor.GetPrepared(); survivor.Committed.Decree > prepared.Decree || record.IsVoid(survivor.Committed) {
		survivor.Committed = prepared
	}
	return survivor
}

// clipUnprovenEntries removes the entries at the end of the log that a pruned seal may have voided.
func (s *Survivor) clipUnprovenEntries(record *model.Record) {
	settled := s.Committed
	if s.Tail == model.TailUnbounded {
		settled = s.Checkpoint // The committed point may belong to entries that the log has lost.
	}
	if record.IsValid(s.GetPrepared(), settled.Decree) {
		return
	}
	for len(s.Spans) > 0 && !record.IsValid(s.GetPrepared(), settled.Decree) {
		span := s.Spans[len(s.Spans)-1]
		s.Spans, s.isLastSpanClipped = s.Spans[:len(s.Spans)-1], false
		if span.First <= settled.Decree && settled.Decree < span.Last.Decree {
			span.Last, s.isLastSpanClipped = settled, true
			s.Spans = append(s.Spans, span)
		}
	}
	if !record.IsValid(s.GetPrepared(), settled.Decree) {
		// Tables cannot be clipped, so a void checkpoint leaves nothing.
		s.Checkpoint, s.CheckpointTime, s.LostBlocks = model.Position{}, 0, nil
	}
	s.Keys = slices.DeleteFunc(slices.Clone(s.Keys), func(known model.KnownKey) bool { return known.Decree > s.GetPrepared().Decree })
}
