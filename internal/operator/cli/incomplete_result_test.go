package cli

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestIncident66QuarantineFailsWithAnUnreachableNode(t *testing.T) {
	startFakeLeader(t, map[string]any{
		api.PathQuarantineList:   api.QuarantineList{Items: []api.QuarantineItem{{Node: "n0", Name: "p0"}}, Unreachable: []string{"n1"}},
		api.PathQuarantineExport: api.QuarantinePage{Writes: []api.QuarantinedWrite{{Key: api.Text("k")}}},
	})
	for _, arguments := range []string{"list", "list --json", "export", "export --json"} {
		result := runCommandLine(t, strings.Fields("quarantine "+arguments)...)
		requireOutput(t, result, exitFailed, `"node":"n0"`)
		require.Contains(t, result.stderr, "unreachable: n1")
	}
}

func TestIncident66FinalizeFailsBelowTheVersionOfTheCommand(t *testing.T) {
	for version, exitCode := range map[model.ClusterVersion]int{model.MaxClusterVersion - 1: exitFailed, model.MaxClusterVersion: exitDone} {
		startFakeLeader(t, map[string]any{api.PathFinalizeUpgrade: api.Upgrade{PreviousVersion: version, ClusterVersion: version}})
		requireOutput(t, runCommandLine(t, "upgrade", "finalize"), exitCode)
	}
}

func TestIncident66ApprovalThatIsNotInEffectIsNoSuccess(t *testing.T) {
	pending := api.Recovery{ApprovalPending: true}
	startFakeLeader(t, map[string]any{api.PathApprove: pending, api.PathRecover: pending})
	requireOutput(t, runCommandLine(t, "recover", "--partition", "1", "--accept-loss", "t"), exitNotAllWell, "not in effect yet")
}

func TestIncident66DiagnosisWithoutEvidenceIsNoSuccess(t *testing.T) {
	counts := api.PartitionCounts{Healthy: 64, Damaged: 2}
	startFakeLeader(t, map[string]any{
		api.PathStatus:   api.Status{Partitions: counts, Conditions: counts.ListConditions()},
		api.PathDiagnose: api.Diagnosis{Partitions: []api.PartitionDiagnosis{}, Unresponsive: []string{"n1"}},
	})
	for _, arguments := range []string{"diagnose", "diagnose --json", "diagnose --partition 0"} {
		result := runCommandLine(t, strings.Fields(arguments)...)
		requireOutput(t, result, exitNotAllWell, "n1")
		require.NotContains(t, result.stdout, "dead or damaged")
	}
	requireOutput(t, runCommandLine(t, "status"), exitDone, "2 of them DAMAGED", "Next: salvor diagnose")
}

func TestIncident66CheckFailsIfTheClusterCannotBeRead(t *testing.T) {
	cluster, clusterFile := routertest.Start(t, 1), filepath.Join(t.TempDir(), "cluster.yaml")
	require.NoError(t, cluster.Config.Save(clusterFile))
	cluster.Nodes[0].Intercept(func(*wire.Request) *wire.Response { return &wire.Response{Status: wire.StatusDamaged} })
	path := writeInputFile(t, strings.Replace(twoPutsHistory, `"writer"`, `"key_hash":"slot","cluster":"`+cluster.Config.ID+`","writer"`, 1))
	requireOutput(t, runCommandLine(t, "check", path, "--wait=0s", "--cluster", clusterFile), exitFailed, "no_final_read on key parcel:1")
	t.Setenv(clusterVariable, clusterFile)
	requireOutput(t, runCommandLine(t, "check", path, "--wait=0s"), exitFailed, "Check inconclusive")
	requireOutput(t, runCommandLine(t, "check", path, "--offline"), exitDone, "1 unverified key")
}
