package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplayNeedsOneSelectionAndOneFormat(t *testing.T) {
	startFakeLeader(t, nil)
	for _, flags := range [][]string{{}, {"--all=false"}, {"--all", "--partition", "1"}, {"--all", "--csv", "--json"}} {
		require.Equal(t, exitUsage, runCommandLine(t, append([]string{"quarantine", "replay"}, flags...)...).exitCode, flags)
	}
}
