package api

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// PathPreviewMetaRebuild is PathRebuildMeta without its effect. It is a path of its own, because a member that predates
// it would ignore a parameter.
const PathPreviewMetaRebuild = "/v1/meta/rebuild/dry-run"

// MetaRebuildTimeout bounds a rebuild, which reads and stores the whole state.
const MetaRebuildTimeout = 5 * time.Minute

// ErrNoProof refuses a rebuild that needs MetaRebuildRequest.Force.
var ErrNoProof = errors.New("the rebuild has no proof")

// ErrArchiveUnread refuses a rebuild that needs MetaRebuildRequest.IgnoresArchiveErrors.
var ErrArchiveUnread = errors.New("the rebuild needs the archive, and no node can read it")

// MetaRebuildRequest holds the parameters of `salvor meta rebuild`.
type MetaRebuildRequest struct {
	// Gone names the nodes for which the rebuild does not wait, and which count as unheard. Listed names those of the caller's
	// cluster file.
	Gone, Listed []string
	DryRun       bool
	// Force permits a rebuild without a proof. Keep, unless empty, names the node whose branch the rebuild keeps.
	Force bool
	Keep  string
	// IgnoresArchiveErrors permits a forced rebuild for which no node has read the archive.
	IgnoresArchiveErrors bool
	// WasHalted is set if the caller has seen the service halted. Only a rebuild ends that, possibly one whose answer was lost.
	WasHalted bool
}

// RebuildProblem is the reason why a rebuild has no proof.
type RebuildProblem string

// Problems of a rebuild.
const (
	ProblemNoSnapshot    RebuildProblem = "no_snapshot"
	ProblemContradiction RebuildProblem = "contradiction"
	ProblemSeveralLogs   RebuildProblem = "several_logs"
	ProblemUnheardNodes  RebuildProblem = "unheard_nodes"
	// ProblemOtherBranch is that of a MetaRebuildRequest.Keep that excludes the log that has a proof.
	ProblemOtherBranch RebuildProblem = "other_branch"
	// ProblemArchivedRebuild is that of a log which a forced rebuild has replaced, as only the archive shows.
	ProblemArchivedRebuild RebuildProblem = "archived_rebuild"
	// ProblemUnprovableRebuild and ProblemApprovedRebuild are those of a repeated rebuild.
	ProblemApprovedRebuild   RebuildProblem = "approved_rebuild"
	ProblemUnprovableRebuild RebuildProblem = "unprovable_rebuild"
)

// UnheardCause is the reason why a node does not count toward a proof.
type UnheardCause string

// Causes for which a node is unheard.
const (
	UnheardNoAnswer  UnheardCause = "no_answer"
	UnheardGone      UnheardCause = "gone"
	UnheardEmptyDisk UnheardCause = "empty_disk"
	UnheardOtherDisk UnheardCause = "other_disk"
	UnheardDiskFault UnheardCause = "disk_fault"
	// UnheardTimeout is that of a connected node whose disk has not supplied its part of the log in time.
	UnheardTimeout UnheardCause = "timeout"
	// UnheardOtherBranch is that of a node with entries of an unconfirmed rebuild that MetaRebuildRequest.Keep discards.
	UnheardOtherBranch UnheardCause = "other_branch"
)

// unheardFormats takes the names of the nodes with each cause.
var unheardFormats = []struct {
	cause  UnheardCause
	format string
}{
	{UnheardNoAnswer, "%s did not answer (start them)"},
	{UnheardGone, "--gone names %s"},
	{UnheardEmptyDisk, "the data directories of %s are empty (check their mounts)"},
	{UnheardOtherDisk, "the disks of %s are not those of their last runs, or have lost writes"},
	{UnheardDiskFault, "the disks of %s are damaged, full or unreadable"},
	{UnheardTimeout, "%s did not send the metadata log in time (repeat the command, and check the disks if that recurs)"},
	{UnheardOtherBranch, "--keep discards the branch of %s"},
}

// UnheardNode is a node that does not count toward a proof.
type UnheardNode struct {
	Name  string       `json:"name"`
	Cause UnheardCause `json:"cause"`
}

// MetaRebuild is the result of a rebuild of the metadata service.
type MetaRebuild struct {
	// Proven is set if the nodes have supplied every confirmed entry of the metadata log. Problem tells why they have not.
	Proven  bool           `json:"proven"`
	Problem RebuildProblem `json:"problem,omitempty"`
	// Complete counts the partitions that recover as after an election. Incomplete counts those that need an approval in any case,
	// which Unproven lists.
	Complete   int                 `json:"complete"`
	Incomplete int                 `json:"incomplete"`
	Unproven   []model.PartitionID `json:"unproven,omitempty"`
	// Unheard holds the names in Causes, which is sorted by those.
	Unheard []string      `json:"unheard,omitempty"`
	Causes  []UnheardNode `json:"unheard_causes,omitempty"`
	// MaxUnheardCount is the number of unheard nodes that a proof permits. One rack counts as at most RackCap, unless that is 0.
	MaxUnheardCount int `json:"max_unheard,omitempty"`
	RackCap         int `json:"rack_cap,omitempty"`
	// Contradicting names the nodes that have applied, or know to be confirmed, an entry that the newest log lacks.
	Contradicting []string `json:"contradicting,omitempty"`
	// RestoredSettings has, as NAME=VALUE, the settings that a repeated rebuild takes from the proven log.
	RestoredSettings []string `json:"restored_settings,omitempty"`
	// Unconfirmed is set if too few nodes have stored the rebuilt state. No write is accepted until they have.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// ExplainProblems returns a clause for Problem, if that is set, and one for each cause of unheard nodes.
func (r *MetaRebuild) ExplainProblems() (clauses []string) {
	switch r.Problem {
	case ProblemNoSnapshot:
		clauses = append(clauses, "no node that answered holds a snapshot of the metadata log, which nodes store only from cluster version 4")
	case ProblemContradiction:
		clauses = append(clauses, "the newest metadata log lacks an entry that is confirmed or applied on "+strings.Join(r.Contradicting, ", "))
	case ProblemSeveralLogs:
		clauses = append(clauses, "the nodes hold several branches of the metadata log")
	case ProblemArchivedRebuild:
		clauses = append(clauses, "the archive shows a later forced rebuild. It may have been abandoned, or unheard decommissioned nodes may have "+
			"acknowledged writes under it. Start the decommissioned nodes whose disks remain")
	case ProblemOtherBranch:
		clauses = append(clauses, "--keep names a node of another branch than that of the newest metadata log")
	case ProblemUnheardNodes:
		clauses = append(clauses, fmt.Sprintf("the number of unheard nodes is %d, and a proof permits %d", len(r.Unheard), r.MaxUnheardCount))
		if r.RackCap != 0 {
			clauses[0] += fmt.Sprintf(", where a rack counts as at most %d", r.RackCap)
		}
	case ProblemApprovedRebuild:
		clauses = append(clauses, "the forced rebuild has missed a restore, or metadata leaders with higher ballots than its own, and an approval since has reported their writes as lost")
	case ProblemUnprovableRebuild:
		clauses = append(clauses, "the forced rebuild has kept one of several branches or followed cluster version 3, or its partitions lack two witnesses")
	}
	for _, group := range unheardFormats {
		var names []string
		for _, node := range r.Causes {
			if node.Cause == group.cause {
				names = append(names, node.Name)
			}
		}
		if len(names) > 0 {
			clauses = append(clauses, fmt.Sprintf(group.format, strings.Join(names, ", ")))
		}
	}
	return clauses
}
