package cli

import (
	"testing"

	"github.com/pinecrest-freight/salvor/internal/api"
)

func TestReportProbesTheMembersThatAnOlderLeaderDoesNotDescribe(t *testing.T) {
	startFakeLeader(t, map[string]any{api.PathStatus: api.Status{Leader: "m0", Metas: []api.MetaStatus{{Name: "m0"}}}})
	requireOutput(t, runCommandLine(t, "report"), exitDone, "member m0 alive")
}
