package cli

import (
	"testing"

	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

func TestReportProbesTheMembersThatAnOlderLeaderDoesNotDescribe(t *testing.T) {
	startFakeLeader(t, map[string]any{admin.PathStatus: admin.Status{Leader: "m0", Metas: []admin.MetaStatus{{Name: "m0"}}}})
	requireOutput(t, runCommandLine(t, "report"), exitDone, "member m0 alive")
}
