package server

import (
	"context"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	memberClockInterval = 200 * time.Millisecond
	// trustedTimeInterval is the period at which a follower reads the leader's trusted time.
	trustedTimeInterval = time.Second
)

// pollMemberClock gives the leader readings of the named member's wall clock while it needs them, until ctx ends.
// A follower reads the trusted time of that member while it leads.
func (s *metaServer) pollMemberClock(ctx context.Context, name string) {
	var nextReadAt time.Duration
	for sleep.ForDuration(ctx, memberClockInterval) == nil {
		var isNeeded, hasTrustedTime bool
		s.loop.run(func() {
			leader := s.service.GetLeader()
			isNeeded = leader != nil && (leader.NeedsMemberClocks() || leader.NeedsMemberWitness(name))
			hasTrustedTime = s.service.GetState().Definition != nil
		})
		if !isNeeded {
			if hasTrustedTime && name != s.name && name == s.member.GetLeader() && clock.Now() >= nextReadAt {
				if _, trusted, requestedAt, err := s.readMemberClock(ctx, name); err == nil {
					s.service.AcceptTrustedTime(trusted, s.Now()-(clock.Now()-requestedAt))
				}
				nextReadAt = clock.Now() + trustedTimeInterval
			}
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
