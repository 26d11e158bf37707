package web

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPageRemovesItsDamageReportAfterTheApproval(t *testing.T) {
	leader, handler, path := newTestHandler(t)
	leader.hasLostBlock.Store(true)
	shown := openPage(t, handler, path)
	shown.WaitForText("counts", "1 damaged")
	shown.WaitForText("triage", "Verdict")

	leader.isRecovered.Store(true)
	leader.hasLostBlock.Store(false)
	shown.WaitForText("counts", "0 damaged")
	require.NotContains(t, shown.WaitForText("triage", "No partition is dead or damaged"), "Verdict")
}
