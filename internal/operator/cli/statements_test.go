package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestKeyLookupIsIncompleteWithoutTables(t *testing.T) {
	path := writeInputFile(t, "parcel\n")
	var all []model.PartitionID
	for id := range model.PartitionID(64) {
		all = append(all, id)
	}
	for _, check := range []*api.TableCheck{nil, {Pending: all}} {
		startFakeLeader(t, map[string]any{api.PathDiagnose: api.Diagnosis{TableCheck: check}})
		result := runCommandLine(t, "diagnose", "--keys", path, "--wait=0s")
		requireOutput(t, result, exitNotAllWell)
		require.Contains(t, result.stderr, "INCOMPLETE: the tables of 1 partition")
	}
	startFakeLeader(t, map[string]any{api.PathDiagnose: api.Diagnosis{TableCheck: &api.TableCheck{Covered: all}}})
	requireOutput(t, runCommandLine(t, "diagnose", "--keys", path), exitDone)
	requireOutput(t, runCommandLine(t, "diagnose", "--keys", writeInputFile(t, "\n")), exitFailed)
}

func TestLocalErrorsAreNoFailover(t *testing.T) {
	startFakeLeader(t, map[string]any{api.PathDiagnose: api.Diagnosis{
		Partitions:  []api.PartitionDiagnosis{{State: "dead", Verdict: "proven", Survivors: []api.Survivor{{Node: "n0"}}}},
		LocalErrors: []string{"n0: permission denied"},
	}})
	result := runCommandLine(t, "diagnose")
	requireOutput(t, result, exitNotAllWell, "Repair the local errors")
	require.NotContains(t, result.stdout, "no action")
}

func TestPartitionThatWaitsForARestoreOrForSpaceIsNoFailover(t *testing.T) {
	waiting := newProvenPartition(3)
	startFakeLeader(t, map[string]any{api.PathDiagnose: api.Diagnosis{
		Partitions: []api.PartitionDiagnosis{waiting}, Conditions: []api.Condition{{Kind: api.ConditionRebuildHindered}},
	}})
	requireOutput(t, runCommandLine(t, "diagnose"), exitNotAllWell, "may wait until this ends")

	waiting.AwaitsRestore = true
	startFakeLeader(t, map[string]any{api.PathStatus: api.Status{}, api.PathDiagnose: api.Diagnosis{Partitions: []api.PartitionDiagnosis{waiting}}})
	requireOutput(t, runCommandLine(t, "diagnose"), exitNotAllWell, "Repeat the restore")
	requireOutput(t, runCommandLine(t, "recover", "--dry-run"), exitNotAllWell, "Would stay dead")
}

func TestRepeatedApprovalNamesTheNewReport(t *testing.T) {
	startFakeLeader(t, map[string]any{api.PathApprove: api.Recovery{HasNewReport: true}, api.PathRecover: api.Recovery{}})
	requireOutput(t, runCommandLine(t, "recover", "--partition", "1", "--accept-loss", "t"), exitNotAllWell, "An earlier request stored this approval")
}

func TestUnfinishedMoveIsNotCancelledByARemoval(t *testing.T) {
	addMember := func(role string) string {
		startFakeLeader(t, map[string]any{api.PathAddMember: api.MemberChange{Members: []api.MemberRole{{Name: "m0", Role: role, Address: "former:7400"}}}})
		result := runCommandLine(t, "meta", "add", "m0", "--wait=1ms")
		requireOutput(t, result, exitFailed)
		return result.stderr
	}
	require.Contains(t, addMember(api.MemberStandby), "salvor meta remove m0")
	advice := addMember(api.MemberVoter)
	require.NotContains(t, advice, "meta remove")
	require.Contains(t, advice, "former:7400 keeps its vote")
}
