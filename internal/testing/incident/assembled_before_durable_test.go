package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// The member never loses power, so its tail must be verified however early its process dies.
func TestMemberThatCrashesJustAfterAssemblyHasVerifiedTail(t *testing.T) {
	c := sim.NewCluster(sim.Options{})
	defer c.Close()
	member := c.Nodes[0]
	require.True(t, c.RunUntil(waitTimeout, func() bool { return c.GetState().GetNode(member.ID).Generation == 1 }))
	member.StallDisk(time.Second)
	require.True(t, c.RunUntil(waitTimeout, func() bool { return c.GetRecord(0) != nil && !c.GetRecord(0).Sealed }))
	require.Contains(t, c.GetRecord(0).WriteSet, model.Member{Node: member.ID, Generation: 1})
	for _, node := range c.Nodes {
		node.Kill()
	}
	member.Start()
	isServed := c.RunUntil(waitTimeout, func() bool { return getRole(member) == model.RoleReader })
	diagnosis, err := c.Diagnose(0)
	require.NoError(t, err)
	require.True(t, isServed, diagnosis.Reason)
}
