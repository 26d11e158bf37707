package consensus

import "context"

// ReadPeerOwnIndex returns the result of peer's Config.GetFirstOwnIndex, or 0 if its program lacks that.
func (m *Member) ReadPeerOwnIndex(ctx context.Context, peer string) (uint64, error) {
	member, _ := m.getConfiguration().findMember(peer)
	stream, answer, err := m.dialPeer(ctx, member, purposeCallback)
	if err != nil {
		return 0, err
	}
	stream.Close()
	return answer.FirstOwnIndex, nil
}
