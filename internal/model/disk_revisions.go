package model

import (
	"fmt"
	"slices"
)

//msgp:vartuple DiskRevisions
//msgp:ignore LogContradiction

// DiskRevisions summarizes, in constant size, what one node's disk knows of the metadata log.
type DiskRevisions struct {
	// Epoch is the highest epoch that the node has accepted. It refuses lower ones.
	Epoch ServiceEpoch
	// Newest is the newest revision that it has applied, and Confirmed the newest that it knows to be confirmed.
	Newest, Confirmed Revision
	// LineageEnd is the end of its lineage.
	LineageEnd Revision
	// Held is the newest revision that it has stored as a holder.
	Held Revision
	// LineageLength counts the leaderships of its lineage. A repeated rebuild may have inserted others before LineageEnd.
	LineageLength int
}

// LogContradiction is the evidence on a disk that a metadata log is outdated.
type LogContradiction struct {
	// HigherEpoch is the disk's epoch if that is above the log's, and otherwise zero.
	HigherEpoch ServiceEpoch
	// Missing is a revision of the disk that the log should have, or zero. Fork is then the last revision that both have.
	Missing, Fork Revision
}

// String describes what the disk has.
func (c *LogContradiction) String() string {
	if c.Missing == (Revision{}) {
		return fmt.Sprintf("service epoch %v, which is above that of the metadata log", c.HigherEpoch)
	}
	return fmt.Sprintf("entry %d of term %d, which the metadata log lacks", c.Missing.Index, c.Missing.Term)
}

// ContainsDisk reports whether l has every revision of disk. If so, FindContradiction needs no lineage of the disk.
func (l *Lineage) ContainsDisk(disk DiskRevisions) bool {
	return l.Contains(disk.Newest) && l.Contains(disk.Confirmed) && l.Contains(disk.LineageEnd) && l.Contains(disk.Held)
}

// FindContradiction returns the evidence that disk, whose lineage is diskLineage, contradicts the log with the lineage l, or nil.
func (l *Lineage) FindContradiction(disk DiskRevisions, diskLineage *Lineage) *LogContradiction {
	var found LogContradiction
	if disk.Epoch.IsAfter(l.GetEpoch()) {
		found.HigherEpoch = disk.Epoch
	}
	for _, revision := range []Revision{disk.Confirmed, disk.Held, disk.LineageEnd, disk.Newest} {
		// Before LineageVersion, a write could depend on any committed entry.
		isConfirmed := revision == disk.Confirmed || revision.Epoch.IsZero()
		if l.Contains(revision) || !isConfirmed && l.GetEpoch().IsAfter(revision.Epoch) {
			continue
		}
		// diskLineage may precede the epoch of revision, or a repeated rebuild may have inserted leaderships before that epoch.
		if fork := GetLaterRevision(l.FindFork(diskLineage), l.findEpochStart(revision.Epoch)); !l.HasReportedFrom(fork) {
			found.Missing, found.Fork = revision, fork
		}
	}
	if found == (LogContradiction{}) {
		return nil
	}
	return new(found)
}

// OmitCheckedRevisions removes the revisions of an epoch below that of LineageEnd. The leader that supplied the lineage has
// checked them, and the lineage no longer shows their fork.
func (d *DiskRevisions) OmitCheckedRevisions() {
	if d.LineageEnd.Epoch.IsAfter(d.Newest.Epoch) {
		d.Newest = d.LineageEnd
	}
	if d.LineageEnd.Epoch.IsAfter(d.Confirmed.Epoch) {
		d.Confirmed = Revision{}
	}
	if d.LineageEnd.Epoch.IsAfter(d.Held.Epoch) {
		d.Held = Revision{}
	}
}

// GetEntryEpoch returns the highest epoch of which the disk has an entry. Epoch exceeds it if the node has only been fenced.
func (d *DiskRevisions) GetEntryEpoch() ServiceEpoch {
	return slices.MaxFunc([]ServiceEpoch{d.Newest.Epoch, d.Confirmed.Epoch, d.LineageEnd.Epoch, d.Held.Epoch}, ServiceEpoch.Compare)
}
