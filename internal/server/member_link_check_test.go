package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestNodeReportsOnlyMembersThatAnsweredAfterTheRequest(t *testing.T) {
	check := memberLinkCheck{&wire.Fence{Survey: 7, ProbedMembers: []string{"m1", "m2"}}, time.Minute}
	idle := &metaLink{member: config.Meta{Name: "m2"}, heardAt: time.Second}
	links := []*metaLink{{member: config.Meta{Name: "m1"}, heardAt: time.Minute}, idle}
	require.Nil(t, check.getReply(links, time.Minute))
	require.Equal(t, &wire.FenceReply{Survey: 7, ReachedMembers: []string{"m1"}}, check.getReply(links, time.Minute+wire.LinkCheckTimeout))
	idle.heardAt = time.Minute
	require.Equal(t, []string{"m1", "m2"}, check.getReply(links, time.Minute).ReachedMembers)
}
