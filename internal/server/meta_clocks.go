package server

import (
	"context"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const memberClockInterval = 200 * time.Millisecond

// pollMemberClock gives the leader readings of the named member's wall clock while it needs them, until ctx ends.
func (s *metaServer) pollMemberClock(ctx context.Context, name string) {
	for sleep.ForDuration(ctx, memberClockInterval) == nil {
		var isNeeded bool
		s.loop.run(func() {
			leader := s.service.GetLeader()
			isNeeded = leader != nil && (leader.NeedsMemberClocks() || leader.NeedsMemberWitness(name))
		})
		if !isNeeded {
			continue
		}
		wallTime, trusted, requestedAt, err := s.readMemberClock(ctx, name)
		s.loop.run(func() {
			if leader := s.service.GetLeader(); leader != nil && err == nil {
				leader.HandleMemberClock(name, wallTime, trusted, s.Now()-(clock.Now()-requestedAt))
			}
		})
	}
}

func (s *metaServer) readMemberClock(ctx context.Context, name string) (wallTime int64, trusted *model.TrustedTime, requestedAt time.Duration, err error) {
	if name == s.name {
		requestedAt = clock.Now()
		return s.GetWallTime(), nil, requestedAt, nil
	}
	wallTime, encoded, requestedAt, err := s.member.ReadPeerClock(ctx, name)
	if len(encoded) > 0 {
		trusted = &model.TrustedTime{}
		err = model.Decode(encoded, trusted)
	}
	return wallTime, trusted, requestedAt, err
}

// encodeTrustedTime implements consensus.Config.GetTrustedTime.
func (s *metaServer) encodeTrustedTime() []byte {
	if trusted := s.service.ContinueTrustedTime(); trusted != nil {
		return model.Append(nil, trusted)
	}
	return nil
}
