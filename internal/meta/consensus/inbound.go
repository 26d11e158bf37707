package consensus

import (
	"context"
	"fmt"
	"io"

	"github.com/hashicorp/raft"
)

const maxAdmittedRPCs = 16

// receivedSnapshot is an InstallSnapshot RPC whose data has arrived.
type receivedSnapshot struct {
	snapshot
	rpc     raft.RPC
	request *raft.InstallSnapshotRequest
}

// serveRPCs runs the library and filters its RPCs until the member stops. It reports whether the member
// was the leader at that time.
func (m *Member) serveRPCs(rpcs <-chan raft.RPC) (wasLeader bool, err error) {
	snapshots := make(chan receivedSnapshot)
	i, err := m.startInstance()
	for err == nil {
		select {
		case rpc := <-rpcs:
			i.filterRPC(rpc, snapshots)
		case received := <-snapshots:
			i, err = i.installSnapshot(received)
		case <-m.ctx.Done():
			wasLeader = i.raft.State() == raft.Leader
			i.shutDown()
			return wasLeader, nil
		}
	}
	return false, err
}

func (i *instance) filterRPC(rpc raft.RPC, snapshots chan<- receivedSnapshot) {
	switch request := rpc.Command.(type) {
	case *raft.AppendEntriesRequest:
		if request.Entries = joinEntries(request.Entries); i.isForked.Load() || i.replacesCommitted(request) {
			i.markForked(string(request.ID))
			rpc.Respond(nil, errForked)
			return
		}
		if i.serveTaggedAppend(rpc, request) {
			return
		}
		i.progress.recordCommitIndex(request.LeaderCommitIndex, request.PrevLogEntry > i.log.getLast().Index)
		// The library's follower commits up to the end of its own log, which may diverge after this request.
		request.LeaderCommitIndex = min(request.LeaderCommitIndex, request.PrevLogEntry+uint64(len(request.Entries)))
		i.skipCompactedEntries(request)
	case *raft.RequestPreVoteRequest:
		if !i.admitPreVote(request) {
			rpc.Respond(&raft.RequestPreVoteResponse{Term: i.state.term.Load()}, nil)
			return
		}
		i.replaceCandidateID(&request.RPCHeader)
	case *raft.RequestVoteRequest:
		if !i.mayVoteFor(position{Term: request.LastLogTerm, Index: request.LastLogIndex}) {
			rpc.Respond(&raft.RequestVoteResponse{Term: i.state.term.Load()}, nil)
			return
		}
		i.replaceCandidateID(&request.RPCHeader)
	case *raft.TimeoutNowRequest:
		if i.isBelowFloor() {
			rpc.Respond(nil, fmt.Errorf("member %q is catching up", i.config.Name))
			return
		}
	case *raft.InstallSnapshotRequest:
		i.progress.recordCommitIndex(request.LastLogIndex, true)
		i.Member.goroutines.Go(func() { i.receiveSnapshot(rpc, request, snapshots) })
		return
	}
	select {
	case i.admitted <- rpc:
	case <-i.ctx.Done():
	}
}

// skipCompactedEntries makes a request start at the log's first entry if it starts earlier. The library
// would reject it, although compacted entries are committed and therefore match.
func (i *instance) skipCompactedEntries(request *raft.AppendEntriesRequest) {
	if first := i.log.getFirst(); request.PrevLogEntry < first.Index {
		request.Entries = request.Entries[min(first.Index-request.PrevLogEntry, uint64(len(request.Entries))):]
		request.PrevLogEntry, request.PrevLogTerm = first.Index, first.Term
	}
}

// answerHeartbeat replies to the current term's leader without waiting for the library, which may be
// writing to the disk. The term changes before any vote in a later term, so the reply is accurate.
func (m *Member) answerHeartbeat(rpc raft.RPC) {
	term := m.state.term.Load()
	if rpc.Command.(*raft.AppendEntriesRequest).Term != term {
		rpc.Respond(m.deliverHeartbeat(m.ctx, rpc.Command.(*raft.AppendEntriesRequest)))
		return
	}
	select {
	case m.admitted <- raft.RPC{Command: rpc.Command, RespChan: make(chan raft.RPCResponse, 1)}:
	default: // the queued RPCs will also reset the follower's timeout
	}
	rpc.Respond(&raft.AppendEntriesResponse{RPCHeader: newHeader(m.getServerID()), Term: term, Success: true}, nil)
}

// deliverHeartbeat returns the library's response, which follows that to every RPC admitted earlier.
func (m *Member) deliverHeartbeat(ctx context.Context, request *raft.AppendEntriesRequest) (any, error) {
	responses := make(chan raft.RPCResponse, 1)
	select {
	case m.admitted <- raft.RPC{Command: request, RespChan: responses}:
	case <-ctx.Done():
	}
	select {
	case response := <-responses:
		return response.Response, response.Error
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// receiveSnapshot has no size limit. It allocates memory as the data arrives.
func (m *Member) receiveSnapshot(rpc raft.RPC, request *raft.InstallSnapshotRequest, snapshots chan<- receivedSnapshot) {
	value := snapshot{position: position{Term: request.LastLogTerm, Index: request.LastLogIndex}}
	if request.ConfigurationIndex > initialPosition.Index {
		value.configuration = decodeConfiguration(request.ConfigurationIndex, raft.DecodeConfiguration(request.Configuration))
	}
	var err error
	if value.data, err = io.ReadAll(rpc.Reader); err == nil && int64(len(value.data)) != request.Size {
		err = fmt.Errorf("received %d bytes of a snapshot of %d bytes", len(value.data), request.Size)
	}
	if err != nil {
		rpc.Respond(nil, err)
		return
	}
	select {
	case snapshots <- receivedSnapshot{value, rpc, request}:
	case <-m.ctx.Done():
	}
}

// installSnapshot returns the instance that continues. The library's own installation either keeps
// divergent entries, or deletes all entries and keeps their last index cached, so it is restarted on
// the new snapshot instead.
func (i *instance) installSnapshot(received receivedSnapshot) (*instance, error) {
	if _, err := i.deliverHeartbeat(i.ctx, newHeartbeat(string(received.request.ID), received.request.Term)); err != nil {
		received.rpc.Respond(nil, err)
		return i, nil
	}
	term := i.state.term.Load()
	response := &raft.InstallSnapshotResponse{Term: term, Success: term == received.request.Term}
	if !response.Success || i.log.covers(received.position) {
		received.rpc.Respond(response, nil)
		return i, nil
	}
	i.shutDown()
	err := i.state.prepareLogEnd(received.position)
	if err == nil {
		err = i.snapshots.write(received.snapshot)
	}
	if err != nil {
		received.rpc.Respond(nil, err)
		if !isResourceShortage(err) {
			return nil, err
		}
		return i.startInstance() // the leader sends the snapshot again
	}
	i.snapshots.needsReplacement.Store(len(received.data) > maxCompactSnapshotSize)
	i.log.reset(received.position)
	_ = i.log.write(i.log.rewriteFile) // the next append repeats it, and the old file is obsolete until then
	i.config.Logger.Info("installed a Raft snapshot", "index", received.position.Index, "bytes", len(received.data))
	i.machine.startRestore(received.snapshot)
	received.rpc.Respond(response, nil)
	return i.startInstance()
}
