package consensus

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// slowFS delays each sync of a file by latency, in nanoseconds.
type slowFS struct {
	vfs.FS
	latency *atomic.Int64
}

type slowFile struct {
	vfs.File
	latency *atomic.Int64
}

func (s slowFS) Create(name string) (vfs.File, error) { return s.wrapFile(s.FS.Create(name)) }

func (s slowFS) Open(name string) (vfs.File, error) { return s.wrapFile(s.FS.Open(name)) }

func (s slowFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return slowFile{file, s.latency}, nil
}

func (f slowFile) Sync() error {
	time.Sleep(time.Duration(f.latency.Load()))
	return f.File.Sync()
}

func TestElectionSucceedsWhenAVoteOutlastsTheTimeout(t *testing.T) {
	t.Parallel()
	sockettest.Run(t, testElectionSucceedsWhenAVoteOutlastsTheTimeout)
}

func testElectionSucceedsWhenAVoteOutlastsTheTimeout(t *testing.T) {
	g, latency := newGroup(t, 3), new(atomic.Int64)
	for _, name := range g.names {
		config := g.createConfig(name)
		config.FS = slowFS{config.FS, latency}
		g.startWithConfig(config)
	}
	g.commit("first")
	g.waitForConvergence()
	leader, oldTerm := g.waitForLeader()
	latency.Store(int64(electionTimeout * 11 / 10))
	defer latency.Store(0)
	g.kill(leader.config.Name)
	require.Eventually(t, func() bool {
		_, term := g.findLeader()
		return term > oldTerm
	}, 2*time.Minute, 10*time.Millisecond)
}
