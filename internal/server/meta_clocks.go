package server

import (
	"context"
	"time"

	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const memberClockInterval = 200 * time.Millisecond

// pollMemberClock gives the leader readings of the named member's wall clock while it needs them, until ctx ends.
func (s *metaServer) pollMemberClock(ctx context.Context, name string) {
	for sleep.ForDuration(ctx, memberClockInterval) == nil {
		var isNeeded bool
		s.loop.run(func() { isNeeded = s.service.GetLeader() != nil && s.service.GetLeader().NeedsMemberClocks() })
		if !isNeeded {
			continue
		}
		wallTime, requestedAt, err := s.readMemberClock(ctx, name)
		s.loop.run(func() {
			if leader := s.service.GetLeader(); leader != nil && err == nil {
				leader.HandleMemberClock(name, wallTime, s.Now()-(clock.Now()-requestedAt))
			}
		})
	}
}

func (s *metaServer) readMemberClock(ctx context.Context, name string) (wallTime int64, requestedAt time.Duration, err error) {
	if name != s.name {
		return s.member.ReadPeerClock(ctx, name)
	}
	requestedAt = clock.Now()
	return s.GetWallTime(), requestedAt, nil
}
