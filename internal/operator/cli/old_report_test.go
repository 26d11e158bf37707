package cli

import (
	"testing"

	"github.com/pinecrest-freight/salvor/internal/api"
)

func TestLossReportOfAnEarlierReleaseHasItsBoundAsTheEstimate(t *testing.T) {
	found := api.PartitionDiagnosis{State: stateDead, Loss: &api.Loss{FirstDecree: 1, LastDecree: 900}}
	startFakeLeader(t, map[string]any{
		api.PathStatus:   api.Status{Leader: "m0"},
		api.PathDiagnose: api.Diagnosis{Partitions: []api.PartitionDiagnosis{found}},
		api.PathHistory:  api.History{Approvals: []api.Event{{Loss: found.Loss}}},
	})
	requireOutput(t, runCommandLine(t, "diagnose", "--partition", "0"), exitNotAllWell, "decree 900, which loses 900")
	requireOutput(t, runCommandLine(t, "diagnose", "--csv"), exitNotAllWell, ",0,900,900,")
	requireOutput(t, runCommandLine(t, "history", "--partition", "0", "--json"), exitDone, `"likely_last_decree":900`)
}
