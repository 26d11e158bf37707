package consensus

import (
	"github.com/hashicorp/raft"
)

// A tagged append carries a request of this package over the library's RPC layer. It has no entries and follows a committed
// one, so an older program can take it for a plain append.

func (i *instance) sendTaggedAppend(peer server, tag string, term uint64, committed position) (isSuccess bool, err error) {
	request := newHeartbeat(i.getServerID(), term)
	request.PrevLogTerm, request.PrevLogEntry, request.LeaderCommitIndex = committed.Term, committed.Index, committed.Index
	request.Leader = []byte(tag) //nolint:staticcheck // The library ignores this field if the header has an address.
	var response raft.AppendEntriesResponse
	err = i.network.AppendEntries("", i.getTarget(peer), request, &response)
	return response.Success, err
}

// serveTaggedAppend reports whether request has a tag, and then answers it in the background.
func (m *Member) serveTaggedAppend(rpc raft.RPC, request *raft.AppendEntriesRequest) bool {
	var execute func() (bool, error)
	switch string(request.Leader) { //nolint:staticcheck // See sendTaggedAppend.
	case saveCommitTag:
		execute = func() (bool, error) {
			return m.saveCommit(position{Term: request.PrevLogTerm, Index: request.PrevLogEntry})
		}
	case probeDiskTag:
		execute = func() (bool, error) { return true, m.state.probeDisk() }
	default:
		return false
	}
	m.goroutines.Go(func() {
		isSuccess, err := execute()
		rpc.Respond(&raft.AppendEntriesResponse{RPCHeader: newHeader(m.getServerID()), Term: m.state.term.Load(), Success: isSuccess}, err)
	})
	return true
}
