package resp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIncident75RequestTimeoutFollowsTheLease(t *testing.T) {
	server := &Server{limits: defaultLimits}
	server.SetLease(3 * time.Second)
	require.Equal(t, 9*time.Second, server.getRequestTimeout())
	server.SetLease(400 * time.Millisecond)
	require.Equal(t, defaultLimits.requestTimeout, server.getRequestTimeout())
}
