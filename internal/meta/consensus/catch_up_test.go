package consensus

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func TestIncident58MemberIsNotCurrentUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testIncident58MemberIsNotCurrentUntilItHasCaughtUp)
}

func testIncident58MemberIsNotCurrentUntilItHasCaughtUp(t *testing.T) {
	g := startGroup(t, 3)
	g.kill("m2")
	g.commit(strings.Repeat("a", 2*snapshotFrameSize))
	g.compactPast("m2")
	g.disks["m2"].SetFreeBytes(new(int64(snapshotFrameSize)))
	g.start("m2")
	process := g.getProcess("m2")
	waitUntil(t, "m2 cannot store the snapshot", func() bool { return g.hasLogged("m2", "write raft/snapshot.*no space left") })
	waitUntil(t, "m2 knows the leader", func() bool { return process.GetLeader() != "" })
	require.False(t, process.IsCurrent())
	// The library restarts after each failed snapshot, so the other conditions of IsCurrent hold only at times.
	wasCurrent := false
	waitUntil(t, "m2 lacks only the entries", func() bool {
		isFollowing := process.GetLeader() != "" && process.progress.requiredIndex.Load() != 0 && !process.isBelowFloor()
		wasCurrent = wasCurrent || process.IsCurrent()
		return isFollowing && process.GetLeader() != ""
	})
	require.False(t, wasCurrent)

	g.disks["m2"].SetFreeBytes(nil)
	waitUntil(t, "m2 is current", process.IsCurrent)
	require.Contains(t, process.machine.getCommands(), "in the snapshot")
	g.waitForConvergence()
	for _, other := range g.getProcesses() {
		waitUntil(t, "every member is current", other.IsCurrent)
	}
	g.setIsolated("m2", true)
	waitUntil(t, "the isolated member is not current", func() bool { return !process.IsCurrent() })
}

func TestSnapshotThatCannotBeStoredRepeatsNoCommand(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testSnapshotThatCannotBeStoredRepeatsNoCommand)
}

func testSnapshotThatCannotBeStoredRepeatsNoCommand(t *testing.T) {
	g := startGroup(t, 3)
	leader, _ := g.waitForLeader()
	follower := g.getProcess(g.getOthers(leader.config.Name)[0])
	g.disks[follower.config.Name].SetDenial(fault.Denial{Descriptors: true})
	first, term := follower.instance.Load(), leader.state.term.Load()
	request := &raft.InstallSnapshotRequest{RPCHeader: newHeader(leader.config.Name), Term: term, LastLogTerm: term, LastLogIndex: 100}
	err := leader.newNetwork(t.Context(), nil).InstallSnapshot("", raft.ServerAddress(follower.config.Name), request,
		&raft.InstallSnapshotResponse{}, bytes.NewReader(nil))
	require.ErrorContains(t, err, "too many open files")
	g.disks[follower.config.Name].SetDenial(fault.Denial{})
	waitUntil(t, "the library has restarted", func() bool { return follower.instance.Load() != first })
	g.commit("second")
	g.waitForConvergence()
}

func TestIncident58SlowTransferOutlastsItsDeadline(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, func(t *testing.T) {
		const unitCount = 100
		sender, receiver := net.Pipe()
		go func() {
			for range unitCount {
				time.Sleep(rpcTimeout / 2)
				_, _ = io.CopyN(io.Discard, receiver, progressUnitSize)
			}
		}()
		stream := &progressStream{Conn: sender}
		require.NoError(t, stream.SetDeadline(time.Now().Add(rpcTimeout)))
		count, err := stream.Write(make([]byte, (unitCount+1)*progressUnitSize))
		require.ErrorContains(t, err, "timeout", "a stream that makes no progress")
		require.Equal(t, unitCount*progressUnitSize, count)
	})
}
