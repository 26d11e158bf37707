package consensus

import (
	"context"
	"fmt"
	"time"
)

// ReadPeerClock returns the results of peer's Config.GetWallTime and GetTrustedTime, and a result of clock.Now that precedes those calls.
func (m *Member) ReadPeerClock(ctx context.Context, peer string) (wallTime int64, trustedTime []byte, requestedAt time.Duration, err error) {
	member, _ := m.getConfiguration().findMember(peer)
	stream, answer, err := m.dialPeer(ctx, member, purposeCallback)
	if err != nil {
		return 0, nil, 0, err
	}
	stream.Close()
	if answer.WallTime == 0 {
		return 0, nil, 0, fmt.Errorf("member %q reports no wall clock", peer)
	}
	return answer.WallTime, answer.TrustedTime, answer.requestedAt, nil
}
