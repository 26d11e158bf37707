package assignment

import "github.com/pinecrest-freight/salvor/internal/model"

// lineageCursor is what one run is known to have of the lineage.
type lineageCursor struct {
	end    model.Revision
	length int
	// lastBallot is the last one sent, or 0.
	lastBallot model.Ballot
}

func newLineageCursor(disk model.DiskRevisions) lineageCursor {
	return lineageCursor{end: disk.LineageEnd, length: disk.LineageLength}
}

// takeUpdate returns what the run lacks of lineage, or nil.
func (c *lineageCursor) takeUpdate(lineage *model.Lineage) *model.LineageUpdate {
	if c.lastBallot == lineage.Last.LastBallot {
		return nil
	}
	update := lineage.GetUpdate(c.end)
	if int(update.Offset)+1 != c.length {
		update = lineage.GetUpdate(model.Revision{})
	}
	c.end, c.length, c.lastBallot = lineage.GetEnd(), lineage.GetLength(), lineage.Last.LastBallot
	return update
}
