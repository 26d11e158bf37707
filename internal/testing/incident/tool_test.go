package incident

import (
	"errors"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// toolRetryInterval is the pause between two requests of a recoveryTool.
const toolRetryInterval = 20 * time.Millisecond

// recoveryTool is one run of `salvor recover --wait` for partition 0. Like admin.Client, it repeats a request
// that finds no leader, and follows the recovery until the partition serves.
type recoveryTool struct {
	cluster *sim.Cluster
	// token is the approval that the tool has yet to store, or "".
	token string
	// hasEnded is set when the run has finished or crashed. The leader does not notice a crash.
	hasEnded bool
	err      error
}

// startTool starts a run that approves token first, unless that is "".
func (s *scenario) startTool(token string) *recoveryTool {
	tool := &recoveryTool{cluster: s.Cluster, token: token}
	tool.sendRequest()
	return tool
}

func (tool *recoveryTool) sendRequest() {
	if tool.hasEnded {
		return
	}
	sim.StartCommand(tool.cluster, func(leader *meta.Leader, done func(api.Recovery, error)) {
		if tool.token != "" {
			leader.Approve(0, tool.token, "operator", done)
		} else {
			leader.Recover(nil, done)
		}
	}, tool.handleAnswer)
}

func (tool *recoveryTool) handleAnswer(answer api.Recovery, err error) {
	if err == nil {
		tool.token = ""
	}
	if errors.Is(err, meta.ErrNotLeader) || err == nil && answer.InProgress+len(answer.Unrecovered) > 0 {
		tool.cluster.After(toolRetryInterval, tool.sendRequest)
	} else {
		tool.hasEnded, tool.err = true, err
	}
}

// waitForTool requires that tool ends with success.
func (s *scenario) waitForTool(tool *recoveryTool) {
	s.t.Helper()
	s.waitUntil("the tool has ended", func() bool { return tool.hasEnded })
	require.NoError(s.t, tool.err)
}
