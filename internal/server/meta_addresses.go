package server

import (
	"context"
	"time"

	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const ownIndexInterval = time.Second

// pollOwnIndex asks the leader which node addresses belong to this deployment while this member follows it and
// withholds one, until ctx ends.
func (s *metaServer) pollOwnIndex(ctx context.Context) {
	for sleep.ForDuration(ctx, ownIndexInterval) == nil {
		var isNeeded bool
		s.loop.run(func() { isNeeded = s.service.WithholdsAddress() })
		if leader := s.getOtherLeader(); isNeeded && leader != "" {
			if index, err := s.member.ReadPeerOwnIndex(ctx, leader); err == nil {
				s.loop.run(func() { s.service.HandleLeaderOwnIndex(index) })
			}
		}
	}
}
