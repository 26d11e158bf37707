package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
)

func TestDryRunRecoversNoEmptyPartitionWithoutALiveNode(t *testing.T) {
	for isAlive, exitCode := range map[bool]int{false: exitNotAllWell, true: exitDone} {
		startFakeLeader(t, map[string]any{
			api.PathStatus:   api.Status{Leader: "m0", Nodes: []api.NodeStatus{{Name: "n0", Alive: isAlive}}},
			api.PathDiagnose: api.Diagnosis{Partitions: []api.PartitionDiagnosis{{State: stateDead, Sealed: true, RecoveryPoint: &api.Point{}}}},
		})
		requireOutput(t, runCommandLine(t, "recover", "--dry-run"), exitCode)
	}
}

func TestDryRunTellsThatAReadOnlyPartitionCannotApplyABlockApproval(t *testing.T) {
	for state, exitCode := range map[string]int{"read_only": exitNotAllWell, "degraded": exitDone} {
		found := api.PartitionDiagnosis{State: state, Survivors: []api.Survivor{{}}, Loss: &api.Loss{Token: "t", KeyRanges: []api.KeyRange{{}}}}
		startFakeLeader(t, map[string]any{api.PathDiagnose: api.Diagnosis{Partitions: []api.PartitionDiagnosis{found}}})
		requireOutput(t, runCommandLine(t, "recover", "--dry-run", "--partition", "0", "--accept-loss", "t"), exitCode)
	}
}

func TestDryRunCountsNoSurvivorWithALocalError(t *testing.T) {
	for survivor, exitCode := range map[string]int{"n10": exitNotAllWell, "n1": exitDone} {
		found := api.PartitionDiagnosis{State: stateDead, RecoveryPoint: &api.Point{Decree: 3}, Survivors: []api.Survivor{{Node: survivor}}}
		startFakeLeader(t, map[string]any{
			api.PathDiagnose: api.Diagnosis{Partitions: []api.PartitionDiagnosis{found}, LocalErrors: []string{"n10: permission denied"}},
		})
		requireOutput(t, runCommandLine(t, "recover", "--dry-run", "--partition", "0"), exitCode)
	}
}

func TestDryRunNeedsTheWaiverForAnEmptyDirectory(t *testing.T) {
	loss := &api.Loss{Token: "t" + api.ArchiveWaiverSuffix, KeyRanges: []api.KeyRange{{}}}
	found := api.PartitionDiagnosis{State: "healthy", Reason: api.ArchiveNotFoundWarning, Survivors: []api.Survivor{{}}, Loss: loss}
	startFakeLeader(t, map[string]any{api.PathDiagnose: api.Diagnosis{Partitions: []api.PartitionDiagnosis{found}}})
	for token, exitCode := range map[string]int{"t": exitFailed, loss.Token: exitDone} {
		require.Equal(t, exitCode, runCommandLine(t, "recover", "--dry-run", "--partition", "0", "--accept-loss", token).exitCode, token)
	}
}
