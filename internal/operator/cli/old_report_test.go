package cli

import (
	"testing"

	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

func TestLossReportOfAnEarlierReleaseHasItsBoundAsTheEstimate(t *testing.T) {
	found := admin.PartitionDiagnosis{State: stateDead, Loss: &admin.Loss{FirstDecree: 1, LastDecree: 900}}
	startFakeLeader(t, map[string]any{
		admin.PathStatus:   admin.Status{Leader: "m0"},
		admin.PathDiagnose: admin.Diagnosis{Partitions: []admin.PartitionDiagnosis{found}},
		admin.PathHistory:  admin.History{Approvals: []admin.Event{{Loss: found.Loss}}},
	})
	requireOutput(t, runCommandLine(t, "diagnose", "--partition", "0"), exitNotAllWell, "decree 900, which loses 900")
	requireOutput(t, runCommandLine(t, "diagnose", "--csv"), exitNotAllWell, ",0,900,900,")
	requireOutput(t, runCommandLine(t, "history", "--partition", "0", "--json"), exitDone, `"likely_last_decree":900`)
}
