package process

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// Handshakes follow the machine's clock, so the shifted one expires the certificate only for the processes' own checks.
func TestLeaderWithAnExpiredCertificateResigns(t *testing.T) {
	t.Parallel()
	c := createCluster(t, local.Options{Nodes: 3, Metas: 3, Partitions: 1, Foreground: true, TLS: true})
	require.NoError(t, c.Up(c.newContext()))
	leader := c.waitForStatus(func(status *api.Status) bool { return !status.Provisional }).Leader
	require.NoError(t, credentials.Renew(c.Config, time.Hour, credentials.Identity{Role: credentials.RoleMeta, Name: leader}))
	require.NoError(t, c.ShiftClock(2*time.Hour, leader))
	c.waitForStatus(func(status *api.Status) bool { return !status.Provisional && status.Leader != leader })
}

func TestLeaderKnowsTheExpiredCertificateOfANode(t *testing.T) {
	t.Parallel()
	c := createCluster(t, local.Options{Nodes: 3, Metas: 1, Partitions: 3, Foreground: true, TLS: true})
	require.NoError(t, c.Up(c.newContext()))
	require.NoError(t, credentials.Renew(c.Config, time.Hour, credentials.Identity{Role: credentials.RoleNode, Name: "n0"}))
	require.NoError(t, c.ShiftClock(2*time.Hour, "m0", "n0"))
	hasCondition := func(status *api.Status, kind api.ConditionKind) bool {
		return slices.ContainsFunc(status.Conditions, func(condition api.Condition) bool { return condition.Kind == kind && condition.Subject == "n0" })
	}
	c.waitForStatus(func(status *api.Status) bool { return hasCondition(status, api.ConditionCertificateExpired) })
}
