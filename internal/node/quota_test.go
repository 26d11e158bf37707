package node

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExceededQuotaOfATableIsAFullDisk(t *testing.T) {
	n, _ := startRegisteredNode(t)
	require.True(t, n.HasSpace())
	replicaHost{n}.ReportError(0, syscall.EDQUOT)
	require.False(t, n.HasSpace())
}
