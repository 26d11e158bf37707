package consensus

import (
	"io"
	"time"

	"github.com/hashicorp/raft"

	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	// maxAppendBytes bounds the commands of one RPC, or one frame of a rewritten log, that carries more than one entry.
	maxAppendBytes = 4 << 20
	// heartbeatInterval replaces the library's random 10 to 20% of heartbeatTimeout. All heartbeats are
	// sent at its multiples, so an idle leader wakes less often.
	heartbeatInterval = heartbeatTimeout / 4
)

// transport implements raft.Transport for one instance. After failed RPCs the library's replication
// backs off for up to 10 s, so this layer retries them itself for as long as the term lasts.
type transport struct {
	raft.Transport
	instance *instance
}

func newHeader(id string) raft.RPCHeader {
	return raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(id), Addr: []byte(id)}
}

// newHeartbeat returns a request that makes its receiver a follower of leader in term.
func newHeartbeat(leader string, term uint64) *raft.AppendEntriesRequest {
	return &raft.AppendEntriesRequest{RPCHeader: newHeader(leader), Term: term}
}

func (i *instance) sendHeartbeat(peer server, term uint64) (response raft.AppendEntriesResponse, err error) {
	err = i.network.AppendEntries("", i.getTarget(peer), newHeartbeat(i.getServerID(), term), &response)
	return response, err
}

// retryInRole repeats a failing call while the member keeps its role and term, and the configuration has the server id.
func (i *instance) retryInRole(id raft.ServerID, role raft.RaftState, term uint64, call func() error) (err error) {
	<-i.started
	retryUntil(i.ctx, backgroundRetryDelay, func() bool {
		err = call()
		return err == nil || i.raft.State() != role || i.raft.CurrentTerm() != term || !i.getConfiguration().hasServer(string(id))
	})
	return err
}

func (t transport) Consumer() <-chan raft.RPC { return t.instance.admitted }

// SetHeartbeatHandler drops the library's handler. It would change the term concurrently with the main
// goroutine, which can then append entries in the term of another leader.
func (t transport) SetHeartbeatHandler(func(raft.RPC)) {}

// AppendEntriesPipeline is declined, so that every request passes through AppendEntries.
func (t transport) AppendEntriesPipeline(raft.ServerID, raft.ServerAddress) (raft.AppendPipeline, error) {
	return nil, raft.ErrPipelineReplicationNotSupported
}

// AppendEntries may shorten request, from which the library reads the follower's progress afterwards.
func (t transport) AppendEntries(
	id raft.ServerID, _ raft.ServerAddress, request *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse,
) error {
	if request.PrevLogEntry == 0 && len(request.Entries) == 0 {
		_ = sleep.ForDuration(t.instance.ctx, heartbeatInterval-time.Since(t.instance.startTime)%heartbeatInterval)
		return t.sendEntries(id, request, response) // the library caps this backoff
	}
	request.Entries = request.Entries[:countEntriesWithin(request.Entries, maxAppendBytes)]
	fragmented := *request
	fragmented.Entries = splitEntries(request.Entries)
	t.instance.log.attachDigest(&fragmented)
	return t.instance.retryInRole(id, raft.Leader, request.Term, func() error {
		return t.sendEntries(id, &fragmented, response)
	})
}

func (t transport) RequestVote(
	id raft.ServerID, _ raft.ServerAddress, request *raft.RequestVoteRequest, response *raft.RequestVoteResponse,
) error {
	return t.instance.retryInRole(id, raft.Candidate, request.Term, func() error {
		return t.Transport.RequestVote(id, t.instance.getTarget(t.instance.findPeer(id)), request, response)
	})
}

// InstallSnapshot can read data only once, so it first waits until the peer is reachable.
func (t transport) InstallSnapshot(
	id raft.ServerID, _ raft.ServerAddress, request *raft.InstallSnapshotRequest, response *raft.InstallSnapshotResponse, data io.Reader,
) error {
	err := t.instance.retryInRole(id, raft.Leader, request.Term, func() error {
		_, err := t.instance.sendHeartbeat(t.instance.findPeer(id), request.Term)
		return err
	})
	if err != nil {
		return err
	}
	return t.Transport.InstallSnapshot(id, t.instance.getTarget(t.instance.findPeer(id)), request, response, data)
}
