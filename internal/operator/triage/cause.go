package triage

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
)

// Cause is the reason why a diagnosis lists a partition.
type Cause struct {
	Name        string `json:"cause"`
	Verdict     string `json:"verdict"`
	Description string `json:"description"`
}

var (
	causeLostBlock     = Cause{"lost_block", recovery.VerdictDamaged, "a table block is bad on every reachable copy; other keys are intact"}
	causeDamagedEntry  = Cause{"damaged_entry", recovery.VerdictDamaged, "a needed log entry is bad on every reachable copy"}
	causeContradicted  = Cause{"contradicted", recovery.VerdictUnproven, "a returned copy or mark shows writes that the partition may lack"}
	causeShortLog      = Cause{"short_log", recovery.VerdictUnproven, "the reachable logs end before a seal or a committed write"}
	causeMissingCopy   = Cause{"missing_copy", recovery.VerdictUnproven, "the metadata was rebuilt, and a copy has not answered"}
	causeNoWitness     = Cause{"no_witness", recovery.VerdictUnproven, "only stale or wiped copies are reachable, or the archive"}
	causeLoneWitness   = Cause{"lone_witness", recovery.VerdictUnproven, "one current copy is up, and it lost power; a second or a mark proves it"}
	causeNoCopy        = Cause{"no_copy", recovery.VerdictUnproven, "no copy is reachable"}
	causeApproved      = Cause{"approval_pending", recovery.VerdictDamaged, "approved blocks answer DAMAGED; until their deletion, a returning copy may repair them"}
	causeSuspended     = Cause{"forced_rebuild", recovery.VerdictUnproven, "the metadata rebuild was forced; with the unheard nodes, `salvor meta rebuild` may prove them"}
	causeSuperseded    = Cause{"may_be_superseded", recovery.VerdictUnproven, "complete, unless a node that is down has continued alone; a metadata quorum tells"}
	causeLocalError    = Cause{"local_error", recovery.VerdictProven, "nothing is lost; a local error keeps every reachable copy from serving"}
	causeAwaitsResume  = Cause{"awaits_resume", recovery.VerdictProven, "nothing is lost; they need the archive, and wait for `salvor rebuild resume`"}
	causeAwaitsRestore = Cause{"awaits_restore", recovery.VerdictProven, "nothing is lost; they wait for the repetition of `salvor restore`"}
	causeEmptyNoCopy   = Cause{"empty_no_copy", recovery.VerdictProven, "the partition is empty, and none of its nodes is up"}
	causeAwaitsQuorum  = Cause{"awaits_quorum", recovery.VerdictProven, "nothing is lost; they return once the metadata service has a quorum"}
	causeAwaitsRecover = Cause{"awaits_recover", recovery.VerdictProven, "nothing is lost; `salvor recover` returns them to service"}
	causeFailingOver   = Cause{"failing_over", recovery.VerdictProven, "nothing is lost; failing over, which needs no action"}
)

// causesBySeverity is the order of a summary's causes.
var causesBySeverity = []Cause{
	causeContradicted, causeLostBlock, causeDamagedEntry, causeApproved, causeSuspended, causeShortLog, causeMissingCopy, causeNoWitness,
	causeLoneWitness, causeNoCopy, causeSuperseded, causeEmptyNoCopy, causeLocalError,
	causeAwaitsRestore, causeAwaitsResume, causeAwaitsQuorum, causeAwaitsRecover, causeFailingOver,
}

// classifyPartition returns a partition's cause, and how many nodes of its WaitingFor must return to remove
// that cause if all of them lost power.
func classifyPartition(partition *api.PartitionDiagnosis, isRecoveryManual bool) (cause Cause, requiredCount int) {
	witnessCount := 0
	for _, survivor := range partition.Survivors {
		if survivor.Witness {
			witnessCount++
		}
	}
	hasVerifiedWitness := slices.ContainsFunc(partition.Survivors, func(s api.Survivor) bool { return s.Witness && s.TailVerified })
	switch {
	case partition.AwaitsRestore:
		return causeAwaitsRestore, 0
	case partition.Loss == nil && len(partition.Survivors) == 0 && len(partition.WaitingFor) > 0:
		return causeEmptyNoCopy, 1
	case partition.Loss == nil && len(partition.PendingBlocks) > 0:
		return causeApproved, 1
	case partition.AwaitsResume:
		return causeAwaitsResume, 0
	case partition.Loss == nil && isRecoveryManual:
		return causeAwaitsRecover, 0
	case partition.Loss == nil:
		return causeFailingOver, 0
	case partition.Loss.LastBallot != 0:
		return causeContradicted, 1
	case partition.Loss.LastDecreeSource == recovery.SourceBlock:
		return causeLostBlock, 1
	case partition.Verdict == recovery.VerdictDamaged:
		return causeDamagedEntry, 1
	case partition.IsSuspended:
		return causeSuspended, 2
	case partition.Rule != string(recovery.RuleNone) && len(partition.Survivors) == 0:
		return causeNoCopy, 1
	case partition.Rule != string(recovery.RuleNone) && witnessCount == 0:
		return causeNoWitness, 1
	case partition.Rule != string(recovery.RuleNone):
		return causeShortLog, 1
	case witnessCount >= 2 || hasVerifiedWitness: // This evidence proves any record that was not rebuilt.
		return causeMissingCopy, max(1, len(partition.WaitingFor))
	case witnessCount == 1:
		return causeLoneWitness, 1
	case len(partition.Survivors) > 0:
		return causeNoWitness, 2
	default:
		return causeNoCopy, 2
	}
}

// IsBlockedByLocalErrors reports whether there are survivors, and a local error keeps each from holding a role.
func IsBlockedByLocalErrors(diagnosis *api.Diagnosis, survivors []api.Survivor) bool {
	return len(survivors) > 0 && !slices.ContainsFunc(survivors, func(survivor api.Survivor) bool { return !diagnosis.HasLocalError(survivor.Node) })
}
