package recovery

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// TableState tells whether a loss report lists every lost block.
type TableState string

// Table states.
const (
	// TablesVerified: every table that an approval keeps has been read from its device.
	TablesVerified TableState = "verified"
	// TablesVerifying: the survivors have not finished reading those tables.
	TablesVerifying TableState = "verifying"
	// TablesUnverified: some of those tables are in the archive, or on a survivor that reports no progress.
	TablesUnverified TableState = "unverified"
)

// sumTableVerification sums the progress of those survivors whose tables may answer reads after an approval.
// The Checkpoint of the archive is its oldest position, so the archive may have tables although that is decree 0.
func sumTableVerification(decision *Decision) (state TableState, sum model.TableVerification) {
	state = TablesVerified
	for _, survivor := range listTableSources(decision.Survivors) {
		if survivor.Tables != nil {
			sum.TotalBytes, sum.VerifiedBytes = sum.TotalBytes+survivor.Tables.TotalBytes, sum.VerifiedBytes+survivor.Tables.VerifiedBytes
		} else if survivor.Checkpoint.Decree > 0 || survivor.Member.Node == model.ArchiveNode && decision.NeedsArchive() {
			state = TablesUnverified
		}
	}
	if state == TablesVerified && sum.VerifiedBytes < sum.TotalBytes {
		state = TablesVerifying
	}
	return state, sum
}

// listTableSources returns the survivors that can reach the newest checkpoint by log entries alone, and so keep their tables in an
// assembly. Any other replaces its tables before it serves. The archive may have the entries that any copy lacks.
func listTableSources(survivors []Survivor) []Survivor {
	var oldestBase model.Decree
	for index := range survivors {
		if survivors[index].Member.Node == model.ArchiveNode {
			return survivors
		}
		oldestBase = max(oldestBase, survivors[index].Checkpoint.Decree)
	}
	isReplaced := func(survivor Survivor) bool { return survivor.GetPrepared().Decree < oldestBase }
	for range survivors {
		for _, survivor := range survivors {
			if !isReplaced(survivor) {
				oldestBase = min(oldestBase, survivor.Checkpoint.Decree)
			}
		}
	}
	if !slices.ContainsFunc(survivors, isReplaced) {
		return survivors
	}
	return slices.DeleteFunc(slices.Clone(survivors), isReplaced)
}
