// Package componenttest has a replica's state for the tests of its components.
package componenttest

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
)

// View is a component.View of partition 0.
type View struct {
	Record    *model.Record
	Manifest  *model.Manifest
	Entries   []model.Entry
	Committed model.Decree
	Grant     model.Copy
}

func (*View) GetPartition() model.PartitionID    { return 0 }
func (v *View) GetGrant() model.Copy             { return v.Grant }
func (*View) GetBallot() model.Ballot            { return 0 }
func (v *View) GetRecord() *model.Record         { return v.Record }
func (v *View) GetManifest() *model.Manifest     { return v.Manifest }
func (v *View) GetCommittedDecree() model.Decree { return v.Committed }

func (v *View) GetLastDecree() model.Decree {
	if len(v.Entries) == 0 {
		return v.Manifest.Position.Decree
	}
	return v.Entries[len(v.Entries)-1].Decree
}

func (v *View) GetEntriesThrough(decree model.Decree) []model.Entry {
	return slices.DeleteFunc(slices.Clone(v.Entries), func(entry model.Entry) bool { return entry.Decree > decree })
}

func (v *View) HasDataThrough(decree model.Decree) bool {
	return !v.Manifest.IsEmpty() || component.HasWrite(v.GetEntriesThrough(decree))
}
