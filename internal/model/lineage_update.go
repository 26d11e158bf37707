package model

import "slices"

//msgp:vartuple LineageUpdate

// LineageUpdate is a suffix of a Lineage, which is sent and stored in place of the whole.
type LineageUpdate struct {
	// Offset is the number of omitted leaderships. Unless it is 0, the receiver must have the start of Leaderships[0].
	Offset      uint64
	Leaderships []Leadership
}

// GetUpdate returns the update that turns a lineage which contains known into l, which must not be empty. That is all of l
// if l lacks known.
func (l *Lineage) GetUpdate(known Revision) *LineageUpdate {
	offset, found := l.findLeadership(known)
	if !found {
		offset = 0
	}
	return &LineageUpdate{Offset: uint64(offset), Leaderships: append(slices.Clip(l.Earlier[offset:]), l.Last)}
}

// ApplyUpdate replaces l with the lineage of which update is a suffix. It returns false, and changes nothing, if l lacks the
// omitted leaderships.
func (l *Lineage) ApplyUpdate(update *LineageUpdate) bool {
	if len(update.Leaderships) == 0 {
		return false
	}
	if update.Offset > 0 && (update.Offset >= uint64(l.GetLength()) || !l.GetLeadership(int(update.Offset)).hasSameStart(update.Leaderships[0])) {
		return false
	}
	suffix := NewLineage(update.Leaderships)
	l.Earlier, l.Last = append(slices.Clip(l.Earlier[:update.Offset]), suffix.Earlier...), suffix.Last
	return true
}
