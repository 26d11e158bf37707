package consensus

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A wrong MTU drops only large packets. The heartbeats of such a leader arrive, and none of its appends and assignments. So it also
// sends padded heartbeats. Those need no disk and no queue of the library, so a slow member answers both kinds alike.

const (
	packetCheckInterval = 2 * time.Second
	// handoverCheckCount is the number of consecutive failed checks that end a leadership. A pause of the process can fail one.
	handoverCheckCount = 2
)

// watchLargePackets ends l if a quorum of the peers answers small heartbeats, and too few of them padded ones.
func (i *instance) watchLargePackets(l *leadership) {
	for failedCount := 0; sleep.ForDuration(l.ctx, packetCheckInterval) == nil; {
		failed := slices.DeleteFunc(i.sendPaddedHeartbeats(l.term), func(peer server) bool { return !i.isPeerLive(peer.ID) })
		isUsable := func(id string) bool {
			return id == i.getServerID() || i.isPeerLive(id) && !slices.ContainsFunc(failed, func(peer server) bool { return peer.ID == id })
		}
		if len(failed) == 0 || l.ctx.Err() != nil || i.getConfiguration().hasQuorum(isUsable) || !i.getConfiguration().hasQuorum(i.isPeerLive) {
			failedCount = 0
			continue
		}
		if failedCount++; failedCount < handoverCheckCount {
			continue
		}
		i.config.Logger.Error("giving up leadership: the other members receive only small packets of this one; check the MTU of its network path",
			"term", l.term)
		if failedCount > handoverCheckCount {
			i.resignLeadership(l)
			return
		}
		// This member has the longest log, so it could win an ordinary election.
		i.TransferLeadership(l.term, failed[int(l.term)%len(failed)].getName())
	}
}

// sendPaddedHeartbeats returns the voters that have not answered within rpcTimeout.
func (i *instance) sendPaddedHeartbeats(term uint64) (failed []server) {
	voters := i.listOtherVoters()
	errs := make([]error, len(voters))
	var group sync.WaitGroup
	for index, peer := range voters {
		group.Go(func() {
			request := newHeartbeat(i.getServerID(), term)
			request.Leader = make([]byte, wire.LargePacketSize) //nolint:staticcheck // See sendTaggedAppend.
			errs[index] = i.network.AppendEntries("", i.getTarget(peer), request, &raft.AppendEntriesResponse{})
		})
	}
	group.Wait()
	for index, peer := range voters {
		if errs[index] != nil {
			failed = append(failed, peer)
		}
	}
	return failed
}
