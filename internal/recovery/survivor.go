package recovery

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// Survivor is one node's evidence after clipping. All survivors' logs are prefixes of one history.
type Survivor struct {
	proto.Evidence
	// Witness is set for a member of the last write set, of the recorded generation, whose log has lost
	// no record that it cannot identify.
	Witness bool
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

// clipEvidence removes from evidence every entry that the seals of record do not show to be valid.
func clipEvidence(record *proto.Record, evidence proto.Evidence) Survivor {
	survivor := Survivor{
		Evidence: evidence,
		Witness:  evidence.Tail != proto.TailUnbounded && slices.Contains(record.WriteSet, evidence.Member),
	}
	survivor.Spans = nil
	for _, span := range evidence.Spans {
		bound, seal := record.GetDecreeBound(span.Last.Ballot)
		if span.Last.Decree <= bound {
			survivor.Spans = append(survivor.Spans, span)
			continue
		}
		if span.First <= bound && span.Last.Ballot != seal.Position.Ballot && seal.Pruned != proto.PrunedNone {
			survivor.Spans = append(survivor.Spans, span) // clipUnprovenEntries shortens it.
		} else if span.First <= bound {
			span.Last = seal.Position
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
func (s *Survivor) clipUnprovenEntries(record *proto.Record) {
	settled := s.Committed
	if s.Tail == proto.TailUnbounded {
		settled = s.Checkpoint // The committed point may belong to entries that the log has lost.
	}
	if record.IsValid(s.GetPrepared(), settled.Decree) {
		return
	}
	for len(s.Spans) > 0 && !record.IsValid(s.GetPrepared(), settled.Decree) {
		span := s.Spans[len(s.Spans)-1]
		s.Spans = s.Spans[:len(s.Spans)-1]
		if span.First <= settled.Decree && settled.Decree < span.Last.Decree {
			// The time of the entry at settled is unknown, and a loss report needs a lower bound.
			span.Last, span.Time = settled, s.CheckpointTime
			if len(s.Spans) > 0 {
				span.Time = s.Spans[len(s.Spans)-1].Time
			}
			s.Spans = append(s.Spans, span)
		}
	}
	if !record.IsValid(s.GetPrepared(), settled.Decree) {
		// Tables cannot be clipped, so a void checkpoint leaves nothing.
		s.Checkpoint, s.CheckpointTime, s.LostBlocks = proto.Position{}, 0, nil
	}
	s.Keys = slices.DeleteFunc(slices.Clone(s.Keys), func(known proto.KnownKey) bool { return known.Decree > s.GetPrepared().Decree })
}

// readableHistory is the longest history whose every entry is intact on some survivor.
type readableHistory struct {
	end proto.Position
	// time is the timestamp of the entry at end.
	time int64
	// source is the survivor that holds the entry at end.
	source proto.NodeID
}

// findReadableHistory extends the newest checkpoint with intact entries of any survivor.
func findReadableHistory(survivors []Survivor) readableHistory {
	var history readableHistory
	for index, survivor := range survivors {
		if index == 0 || survivor.Checkpoint.Decree > history.end.Decree {
			history = readableHistory{survivor.Checkpoint, survivor.CheckpointTime, survivor.Member.Node}
		}
	}
	for extended := true; extended; {
		extended = false
		for _, survivor := range survivors {
			previous := survivor.Checkpoint.Decree
			for _, span := range survivor.Spans {
				if !span.Damaged && previous <= history.end.Decree && history.end.Decree < span.Last.Decree {
					history, extended = readableHistory{span.Last, span.Time, survivor.Member.Node}, true
				}
				previous = span.Last.Decree
			}
		}
	}
	return history
}
