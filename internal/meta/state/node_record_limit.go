package state

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// WidenUnknownLimit returns record, which is the newest on the nodes of evidence, with a decree limit that bounds its
// primary's decrees. Only the primary receives a limit that is raised within an epoch.
func WidenUnknownLimit(record *model.Record, evidence []model.Evidence) *model.Record {
	primary := record.FindServer()
	if record.Sealed || primary == nil ||
		slices.ContainsFunc(evidence, func(item model.Evidence) bool { return item.Member == primary.GetMember() }) {
		return record
	}
	widened := *record
	widened.DecreeLimit += UnknownDecreeLead
	return &widened
}
