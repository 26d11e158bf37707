package incident

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Nothing writes, so only the probes of the primary make its peers time their disks.
func TestStalledTableReadCausesAFailover(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.Run(2 * time.Second)
		s.a.StallTableRead(time.Minute)
		s.pollUntil(12*time.Second, "the primary has no role", func() bool { return s.countRoles(s.a) == 0 })
		s.writeKey()
		s.requireImpairment(s.a, "its disk is slow")
		s.requireNever(40*time.Second, "the node has a role", func() bool { return s.countRoles(s.a) > 0 })
		s.Run(20 * time.Second)
		s.verifyLosslessRecovery()
		require.Empty(s.t, s.listAlarms())
	})
}

func TestDelaysOfAllNodesImpairNone(t *testing.T) {
	variants := map[string]func(*sim.Node){
		"table reads of 20 s": func(node *sim.Node) { node.StallTableRead(20 * time.Second) },
		"disk stalls of 5 s":  func(node *sim.Node) { node.StallDisk(5 * time.Second) },
		"both":                func(node *sim.Node) { node.StallTableRead(5 * time.Second); node.StallDisk(5 * time.Second) },
	}
	runVariants(t, sixNodes, variants, func(s *scenario, delay func(*sim.Node)) {
		for range 8 {
			for _, node := range s.Nodes {
				delay(node)
			}
			s.Send(s.a.ID, wire.OperationSet, s.newKey(0))
			s.requireNever(5500*time.Millisecond, "a node is impaired", s.hasImpairedNode)
		}
	})
}

func (s *scenario) hasImpairedNode() bool {
	return slices.ContainsFunc(s.listAlarms(), func(alarm string) bool { return strings.Contains(alarm, "the node is impaired") })
}

// The node itself would wait for three times its last group commit.
func TestHungDiskAfterSlowCommitsIsComparedWithItsPeers(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		for latency := time.Second; latency <= 16*time.Second; latency *= 2 {
			for _, node := range s.Nodes {
				node.SlowDisk(latency)
			}
			for range 3 {
				s.Send(s.a.ID, wire.OperationSet, s.newKey(0))
				s.requireNever(latency+time.Second, "a node is impaired", s.hasImpairedNode)
			}
		}
		for _, node := range s.Nodes {
			node.SlowDisk(0)
		}
		s.a.StallDisk(10 * time.Minute)
		s.Send(s.a.ID, wire.OperationSet, s.newKey(0))
		s.pollUntil(25*time.Second, "the partition continues without the primary", func() bool {
			return s.countRoles(s.a) == 0 && s.getServer() != nil
		})
		s.writeKey()
	})
}

// The cluster is idle, so only probes have large packets. A held message stalls its connection, as a lost segment does.
func TestNodeThatLosesLargePacketsIsImpaired(t *testing.T) {
	variants := map[string][2]bool{"sent": {true, false}, "received": {false, true}, "both": {true, true}}
	runVariants(t, sixNodes, variants, func(s *scenario, losses [2]bool) {
		s.Run(time.Duration(1+s.seed) * 1300 * time.Millisecond)
		isLarge := func(probe *wire.PeerProbe) bool { return probe.Msgsize() > 1500 }
		if losses[0] {
			interceptMessages(s, s.a.Address(), anyAddress, sim.Hold, isLarge)
		}
		if losses[1] {
			interceptMessages(s, anyAddress, s.a.Address(), sim.Hold, isLarge)
		}
		s.pollUntil(10*time.Second, "the node has no role", func() bool { return s.countRoles(s.a) == 0 })
		s.requireImpairment(s.a, "it is unreachable")
		s.requireNever(30*time.Second, "the node has a role", func() bool { return s.countRoles(s.a) > 0 })
		s.requireImpairment(s.a, "it is unreachable")
		s.restoreNetwork()
		s.verifyLosslessRecovery()
	})
}
