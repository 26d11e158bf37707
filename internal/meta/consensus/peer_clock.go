package consensus

import (
	"context"
	"fmt"
	"time"
)

// ReadPeerClock returns the result of peer's Config.GetWallTime, and a result of clock.Now that precedes that call.
func (m *Member) ReadPeerClock(ctx context.Context, peer string) (wallTime int64, requestedAt time.Duration, err error) {
	member, _ := m.getConfiguration().findMember(peer)
	stream, answer, err := m.dialPeer(ctx, member, purposeCallback)
	if err != nil {
		return 0, 0, err
	}
	stream.Close()
	if answer.WallTime == 0 {
		return 0, 0, fmt.Errorf("member %q reports no wall clock", peer)
	}
	return answer.WallTime, answer.requestedAt, nil
}
