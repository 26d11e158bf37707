package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// Each end forwards the requests of its standalone clients to every primary.
func TestNeitherEndOfABrokenLinkStaysAPrimary(t *testing.T) {
	variants := map[string]int{"three nodes": 3, "six nodes": 6}
	for name, nodeCount := range variants {
		t.Run(name, func(t *testing.T) {
			runScript(t, sim.Options{Nodes: nodeCount, Partitions: 12}, func(s *scenario) {
				countPrimaries := func(ends ...*sim.Node) (count int) {
					for partition := range model.PartitionID(s.Config.Partitions) {
						server := s.GetState().Partitions[partition].Record.FindServer()
						if server == nil || slices.ContainsFunc(ends, func(end *sim.Node) bool { return end.ID == server.Node }) {
							count++
						}
					}
					return count
				}
				primaryCounts := []int{countPrimaries(s.a), countPrimaries(s.b)}
				s.Block(s.a.Address(), s.b.Address())
				s.Block(s.b.Address(), s.a.Address())
				s.Run(10 * time.Second)
				require.Positive(s.t, countPrimaries(s.a, s.b), "primaries at the far end without a client")
				s.waitUntil("neither end is a primary", func() bool {
					s.a.ReportOverdueForward(s.b)
					s.b.ReportOverdueForward(s.a)
					return countPrimaries(s.a, s.b) == 0
				})
				s.Run(time.Second)
				epochSum := s.sumEpochs()
				s.runLoad(35 * time.Second)
				require.Equal(s.t, epochSum, s.sumEpochs(), "changes while the link stays broken")

				s.Heal()
				s.waitUntilHealthy()
				s.Run(30 * time.Second)
				s.waitUntil("both ends have their primaries again", func() bool {
					return slices.Equal(primaryCounts, []int{countPrimaries(s.a), countPrimaries(s.b)})
				})
				s.verifyLosslessRecovery()
			})
		})
	}
}
