package incident

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// runRandomSteps stops and starts random elements of nodes, and holds elections. With isWriting, it returns acknowledged writes.
func (s *scenario) runRandomSteps(random *rand.Rand, nodes []*sim.Node, isWriting bool) (writes []*sim.Call) {
	for range random.IntN(14) {
		switch node := nodes[random.IntN(len(nodes))]; {
		case !node.IsRunning():
			node.Start()
		case random.IntN(4) == 0:
			s.ElectLeader()
		default:
			node.Kill()
		}
		s.Run(2500 * time.Millisecond)
		for count := random.IntN(4); isWriting && count > 0 && s.getServer() != nil && s.getServer().HasLease(); count-- {
			write := s.sendWrite(s.getServer())
			if s.Run(quietPeriod); write.Answered && write.Response.Status == wire.StatusOK {
				writes = append(writes, write)
			}
		}
	}
	return writes
}

func TestRebuildAfterARandomRestoreServesOrReportsEveryWrite(t *testing.T) {
	t.Parallel()
	options := sim.Options{Nodes: 5, Configure: func(settings *config.Settings) {
		settings.ReplaceLoneAfter, settings.ReplaceAfter = time.Second, 4*time.Second
	}}
	const unconfirmedForkSeed = 157 // Each branch has one running node. A race decides whether it shows row 2601, so no run requires that.
	for seed := range 8**seedCount + 1 {
		if options.Seed = seed; seed == 8**seedCount {
			options.Seed = unconfirmedForkSeed
		}
		for _, keepsLostBranch := range []bool{false, true} {
			runScenario(t, options, func(s *scenario) { s.runRandomRestore(keepsLostBranch) })
		}
	}
}

// runRandomRestore ends with `meta rebuild --force`. With keepsLostBranch, --keep names a node of the branch that the restore has lost.
func (s *scenario) runRandomRestore(keepsLostBranch bool) {
	s.LeaveFaultModel()
	random := rand.New(rand.NewPCG(s.seed, 0))
	writes := s.runRandomSteps(random, s.Nodes, true)
	length := s.GetLogLength()
	// The nodes in early see no lost entry, so they do not contradict the restored service.
	var early []*sim.Node
	for _, index := range random.Perm(len(s.Nodes))[:1+random.IntN(3)] {
		early = append(early, s.Nodes[index])
	}
	s.killNodes(early...)
	late := s.listNodesExcept(early...)
	writes = append(writes, s.runRandomSteps(random, late, true)...)
	s.killNodes(late[0])
	s.startNodes(late[0]) // Its registration is a lost entry.
	hasStoppedLateNode := slices.ContainsFunc(late, func(node *sim.Node) bool { return !node.IsRunning() })
	variant := restoreVariant{restoredElectionCount: random.IntN(3), isWiped: random.IntN(2) == 0}
	s.restoreMetadata(variant, length)
	confirmed := s.GetLastConfirmed() // No node runs yet.
	lacksConfirmedEntry := !s.GetState().Contains(confirmed)
	restored := s.runRandomSteps(random, early, random.IntN(2) == 0)
	require.True(s.t, len(early) > 1 || s.GetLastConfirmed() == confirmed, "one node cannot have confirmed an entry of the restored service")
	s.haltMetadata(variant)

	// A late node that has seen no lost entry can be a holder too, if it registers before the first one that halts the service.
	hasSecondBranch, request := s.GetLastConfirmed() != confirmed, api.MetaRebuildRequest{Force: true}
	require.True(s.t, !hasSecondBranch || len(early) > 1 || hasStoppedLateNode, "every running late node has seen a lost entry")
	if keepsLostBranch {
		request.Keep = getName(late[0])
	}
	result := s.runRebuildOnNewestBranch(request)
	hasUnconfirmedLogs := !hasSecondBranch && !lacksConfirmedEntry && result.Problem == api.ProblemSeveralLogs
	knownbug.AllowSymptom(s.t, 2601, hasUnconfirmedLogs, "two logs that both have every confirmed entry are no proof")
	require.True(s.t, result.Proven || hasSecondBranch || hasUnconfirmedLogs, "the restored service has confirmed no entry")
	// A disk that has followed the restored service is no witness, so even a proof can need an approval.
	if s.restoreService() == 0 || result.Proven {
		s.requireValues(append(writes, restored...)...)
		return
	}
	s.Run(5 * time.Second)
	s.requireQuarantined(slices.DeleteFunc(append(writes, restored...), func(write *sim.Call) bool { return s.Get(write.Key).Value == write.Value })...)
}
