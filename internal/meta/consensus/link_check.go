package consensus

import (
	"context"
	"slices"
	"sync"
	"time"
)

// linkProbeTimeout leaves the rest of rpcTimeout to the handshake that has asked for the probe.
const linkProbeTimeout = 2 * time.Second

// CheckLinks has each of the named members dial the others, and returns those that each did not reach. Followers exchange no message
// until the leader is gone. A member that does not answer reaches none.
func (m *Member) CheckLinks(names []string) map[string][]string {
	ctx, cancel := context.WithTimeout(m.ctx, rpcTimeout)
	defer cancel()
	unreached := make([][]string, len(names))
	var group sync.WaitGroup
	for index, name := range names {
		group.Go(func() {
			unreached[index] = slices.Delete(slices.Clone(names), index, index+1)
			if answer, err := m.probeMember(ctx, name, unreached[index]...); err == nil {
				unreached[index] = answer.UnreachedPeers
			}
		})
	}
	group.Wait()
	byName := make(map[string][]string, len(names))
	for index, name := range names {
		byName[name] = unreached[index]
	}
	return byName
}

// listUnreachedPeers returns those of names at whose address no member of the configuration answers in time.
func (m *Member) listUnreachedPeers(names []string) []string {
	ctx, cancel := context.WithTimeout(m.ctx, linkProbeTimeout)
	defer cancel()
	unreached := slices.Clone(names)
	var group sync.WaitGroup
	for index, name := range names {
		group.Go(func() {
			if answer, err := m.probeMember(ctx, name); err == nil && m.getConfiguration().hasServer(answer.serverID) {
				unreached[index] = ""
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(unreached, func(name string) bool { return name == "" })
}

func (m *Member) probeMember(ctx context.Context, name string, probedPeers ...string) (handshake, error) {
	peer, _ := m.getConfiguration().findMember(name)
	stream, answer, err := m.dialReplacement(ctx, peer.ID, m.getLocation(peer).Address, "", purposeProbe, probedPeers...)
	if err == nil {
		stream.Close()
	}
	return answer, err
}
