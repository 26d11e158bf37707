package api

import (
	"fmt"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// MetadataBranch is a branch of the metadata log that MetaRebuildRequest.Keep can select.
type MetadataBranch struct {
	// Nodes have followed only this branch, the first of them up to End. They hold CopyCount copies of partitions.
	Nodes     []string
	End       model.Revision
	CopyCount int
	// ForcedRebuildCount is the number of forced rebuilds in its lineage.
	ForcedRebuildCount int
}

// BranchChoiceError refuses a rebuild until MetaRebuildRequest.Keep selects one of Branches, which is sorted newest first.
type BranchChoiceError struct{ Branches []MetadataBranch }

// Error describes each branch, with the option that keeps it.
func (e *BranchChoiceError) Error() string {
	var text strings.Builder
	text.WriteString("the nodes have followed different branches of the metadata log, and a rebuild discards the writes of all but one. " +
		"Repeat the command with --force and one of these options")
	for _, branch := range e.Branches {
		fmt.Fprintf(&text, "\n  --keep %s: the branch of %s (copies of partitions: %d; forced rebuilds: %d; last entry: %d of term %d)",
			branch.Nodes[0], strings.Join(branch.Nodes, ", "), branch.CopyCount, branch.ForcedRebuildCount, branch.End.Index, branch.End.Term)
	}
	return text.String()
}

// Unwrap returns ErrNoProof: no proof shows that the discarded branch has no write.
func (e *BranchChoiceError) Unwrap() error { return ErrNoProof }
