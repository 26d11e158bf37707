package api

import (
	"errors"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// PathPreviewMetaRebuild is PathRebuildMeta without its effect. It is a path of its own, because a member that predates
// it would ignore a parameter.
const PathPreviewMetaRebuild = "/v1/meta/rebuild/dry-run"

// ErrNoProof refuses a rebuild that needs MetaRebuildRequest.Force.
var ErrNoProof = errors.New("the rebuild has no proof")

// MetaRebuildRequest holds the parameters of `salvor meta rebuild`.
type MetaRebuildRequest struct {
	// Gone names the nodes that are permanently lost, and Listed those of the caller's cluster file.
	Gone, Listed []string
	DryRun       bool
	// Force permits a rebuild without a proof. Keep, unless empty, names the node whose lineage that keeps.
	Force bool
	Keep  string
	// WasHalted is set if the caller has seen the service halted. Only a rebuild ends that, possibly one whose answer was lost.
	WasHalted bool
}

// MetaRebuild is the result of a rebuild of the metadata service.
type MetaRebuild struct {
	// Proven is set if the nodes have supplied every confirmed entry of the metadata log.
	Proven bool `json:"proven"`
	// Complete counts the partitions that recover without an approval, and Incomplete the others, which Unproven lists.
	Complete   int                 `json:"complete"`
	Incomplete int                 `json:"incomplete"`
	Unproven   []model.PartitionID `json:"unproven,omitempty"`
	// Unheard names the nodes that are gone, empty, or known to have lost data.
	Unheard []string `json:"unheard,omitempty"`
	// MaxUnheardCount is the length of Unheard above which no partition is proven. It is 0 if Unheard is empty.
	MaxUnheardCount int `json:"max_unheard,omitempty"`
}
