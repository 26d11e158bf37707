package incident

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSameDecisionWithTwoTools(t *testing.T) {
	sweepSteps(t, true, func(o *outage) {
		second := o.startTool(o.token)
		o.waitForTool(o.tool)
		o.waitForTool(second)
		require.Len(o.t, o.listDecisions(), 1)
	})
}
