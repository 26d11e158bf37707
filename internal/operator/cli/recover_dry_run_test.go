package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

func TestDryRunRecoversNoEmptyPartitionWithoutALiveNode(t *testing.T) {
	for isAlive, exitCode := range map[bool]int{false: exitNotAllWell, true: exitDone} {
		startFakeLeader(t, map[string]any{
			admin.PathStatus:   admin.Status{Leader: "m0", Nodes: []admin.NodeStatus{{Name: "n0", Alive: isAlive}}},
			admin.PathDiagnose: admin.Diagnosis{Partitions: []admin.PartitionDiagnosis{{State: stateDead, Sealed: true, RecoveryPoint: &admin.Point{}}}},
		})
		requireOutput(t, runCommandLine(t, "recover", "--dry-run"), exitCode)
	}
}

func TestDryRunTellsThatAReadOnlyPartitionCannotApplyABlockApproval(t *testing.T) {
	for state, exitCode := range map[string]int{"read_only": exitNotAllWell, "degraded": exitDone} {
		found := admin.PartitionDiagnosis{State: state, Survivors: []admin.Survivor{{}}, Loss: &admin.Loss{Token: "t", KeyRanges: []admin.KeyRange{{}}}}
		startFakeLeader(t, map[string]any{admin.PathDiagnose: admin.Diagnosis{Partitions: []admin.PartitionDiagnosis{found}}})
		requireOutput(t, runCommandLine(t, "recover", "--dry-run", "--partition", "0", "--accept-loss", "t"), exitCode)
	}
}

func TestDryRunCountsNoSurvivorWithALocalError(t *testing.T) {
	for survivor, exitCode := range map[string]int{"n10": exitNotAllWell, "n1": exitDone} {
		found := admin.PartitionDiagnosis{State: stateDead, RecoveryPoint: &admin.Point{Decree: 3}, Survivors: []admin.Survivor{{Node: survivor}}}
		startFakeLeader(t, map[string]any{
			admin.PathDiagnose: admin.Diagnosis{Partitions: []admin.PartitionDiagnosis{found}, LocalErrors: []string{"n10: permission denied"}},
		})
		requireOutput(t, runCommandLine(t, "recover", "--dry-run", "--partition", "0"), exitCode)
	}
}

func TestDryRunNeedsTheWaiverForAnEmptyDirectory(t *testing.T) {
	loss := &admin.Loss{Token: "t" + admin.ArchiveWaiverSuffix, KeyRanges: []admin.KeyRange{{}}}
	found := admin.PartitionDiagnosis{State: "healthy", Reason: admin.ArchiveNotFoundWarning, Survivors: []admin.Survivor{{}}, Loss: loss}
	startFakeLeader(t, map[string]any{admin.PathDiagnose: admin.Diagnosis{Partitions: []admin.PartitionDiagnosis{found}}})
	for token, exitCode := range map[string]int{"t": exitFailed, loss.Token: exitDone} {
		require.Equal(t, exitCode, runCommandLine(t, "recover", "--dry-run", "--partition", "0", "--accept-loss", token).exitCode, token)
	}
}
