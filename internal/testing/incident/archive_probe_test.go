package incident

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestApprovalIsRefusedWhileOneNodeReadsTheStore(t *testing.T) {
	type variant struct {
		otherFate   sim.StoreFate
		readerIndex int
	}
	variants := map[string]variant{}
	for index := range 6 {
		variants[fmt.Sprintf("others fail, reader %d", index)] = variant{sim.StoreFails, index}
		variants[fmt.Sprintf("others hang, reader %d", index)] = variant{sim.StoreIsSlow, index}
	}
	runVariants(t, sim.Options{Configure: configureDonor, Nodes: 6}, variants, func(s *scenario, v variant) {
		reader := s.Nodes[v.readerIndex]
		if reader == s.a {
			return
		}
		s.writeArchivedHistory()
		s.Store.Filter = func(request sim.StoreRequest) (sim.StoreFate, time.Duration) {
			switch {
			case !isStoreRead(request) || request.Node == reader:
				return sim.StoreSucceeds, 0
			case request.Node == s.a || v.otherFate == sim.StoreFails:
				return sim.StoreFails, 0
			default:
				return sim.StoreIsSlow, time.Hour
			}
		}
		s.loseUnarchivedBlock()
		s.diagnosePartition(0)
		s.requireRefusedApproval()
	})
}

// approveOnce sends one approval request, and does not repeat it after meta.ErrNotLeader.
func (s *scenario) approveOnce(token string) error {
	isDone, result := false, error(nil)
	s.GetLeader().Approve(0, token, "operator", func(_ api.Recovery, err error) { isDone, result = true, err })
	s.waitUntil("the approval is answered", func() bool { return isDone })
	return result
}

func TestHungStoreOfOneNodeDoesNotFailAnApproval(t *testing.T) {
	runVariants(t, donorOptions, map[string]int{"node 0": 0, "node 1": 1, "node 2": 2}, func(s *scenario, index int) {
		s.writeArchivedHistory()
		s.wipeReplicas()
		s.startNodes(s.Nodes...)
		s.requireStaysDead()
		token := s.diagnosePartition(0).Loss.Token
		s.hangStoreReads(s.Nodes[index], 0)
		for range s.Nodes {
			s.diagnosePartition(0)
		}
		s.Run(observationPeriod)
		require.NotErrorIs(s.t, s.approveOnce(token), meta.ErrNotLeader)
		require.NotEmpty(s.t, s.GetLeader().GetHistory(0).Approvals)
	})
}

func TestApprovalNamesAStoreThatHangsForEveryNode(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeArchivedHistory()
		s.wipeReplicas()
		s.startNodes(s.Nodes...)
		s.requireStaysDead()
		token := s.diagnosePartition(0).Loss.Token
		s.setStoreFate(sim.StoreIsSlow, time.Hour, isStoreRead)
		s.Run(observationPeriod)
		_, err := s.Approve(0, token)
		require.ErrorContains(s.t, err, "a read of the archive has had no answer")
		require.NotErrorIs(s.t, err, meta.ErrNotLeader)
	})
}

func TestApprovalWithoutALiveNodeNamesTheArchive(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeArchivedHistory()
		s.wipeReplicas()
		s.startNodes(s.Nodes...)
		s.requireStaysDead()
		s.killNodes(s.Nodes...)
		s.requireStaysDead()
		s.Run(2 * observationPeriod)
		err := s.approveOnce(s.diagnosePartition(0).Loss.Token)
		require.ErrorContains(s.t, err, "no live node can read the archive")
		require.ErrorAs(s.t, err, new(meta.WaitError))
		require.Empty(s.t, s.GetLeader().GetHistory(0).Approvals)
	})
}

func TestDeadPartitionKeepsItsArchiveWhileOneNodeReadsTheStore(t *testing.T) {
	runScript(t, sim.Options{Configure: configureDonor, Nodes: 6}, func(s *scenario) {
		s.writeArchivedHistory()
		s.wipeReplicas()
		s.startNodes(s.a, s.b, s.c)
		s.requireStaysDead()
		token, reader := s.diagnosePartition(0).Loss.Token, s.Nodes[s.seed%6]
		s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool { return isStoreRead(request) && request.Node != reader })
		for range s.Nodes {
			require.Equal(s.t, token, s.diagnosePartition(0).Loss.Token)
		}
	})
}

func TestTokenIsNotStaleWhileANewLeaderReadsTheArchive(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeArchivedHistory()
		s.wipeReplicas()
		s.startNodes(s.Nodes...)
		s.requireStaysDead()
		token := s.diagnosePartition(0).Loss.Token
		s.setStoreFate(sim.StoreIsSlow, 2*time.Second, isStoreRead)
		s.electLeaders(1)
		_, err := s.Approve(0, token)
		require.ErrorContains(s.t, err, api.ArchiveReadOverdueMessage)
		for deadline := s.Now() + 5*time.Minute; err != nil && s.Now() < deadline; _, err = s.Approve(0, token) {
			require.ErrorContains(s.t, err, api.ArchiveReadOverdueMessage)
		}
		require.NoError(s.t, err)
	})
}

// failFirstThreeReaders makes partition 0 dead, and lets getFate decide the reads of the store by all later nodes. A slow one takes 4 s.
// It returns the token of the report that has the archive.
func (s *scenario) failFirstThreeReaders(getFate func(*sim.Node) sim.StoreFate) string {
	s.writeArchivedHistory()
	s.wipeReplicas()
	s.startNodes(s.a, s.b, s.c)
	s.requireStaysDead()
	token, failingNodes := s.diagnosePartition(0).Loss.Token, map[*sim.Node]bool{}
	s.Store.Filter = func(request sim.StoreRequest) (sim.StoreFate, time.Duration) {
		if !isStoreRead(request) {
			return sim.StoreSucceeds, 0
		} else if len(failingNodes) < 3 || failingNodes[request.Node] {
			failingNodes[request.Node] = true
			return sim.StoreFails, 0
		}
		return getFate(request.Node), 4 * time.Second
	}
	return token
}

func TestSearchForANodeWithAccessIsBounded(t *testing.T) {
	runScript(t, sim.Options{Configure: configureDonor, Nodes: 12}, func(s *scenario) {
		requestCounts := map[*sim.Node]int{}
		s.failFirstThreeReaders(func(node *sim.Node) sim.StoreFate { // Each attempt fails after one slow request.
			if requestCounts[node]++; requestCounts[node]%2 == 1 {
				return sim.StoreIsSlow
			}
			return sim.StoreFails
		})
		s.diagnosePartition(0)
		s.Run(10 * time.Second)
		require.Contains(s.t, s.diagnosePartition(0).Reason, "the archive could NOT be read")
	})
}

func TestSearchForANodeWithAccessAwaitsASlowReader(t *testing.T) {
	runScript(t, sim.Options{Configure: configureDonor, Nodes: 6}, func(s *scenario) {
		token := s.failFirstThreeReaders(func(*sim.Node) sim.StoreFate { return sim.StoreIsSlow })
		for range 8 {
			require.Equal(s.t, token, s.diagnosePartition(0).Loss.Token)
		}
	})
}
