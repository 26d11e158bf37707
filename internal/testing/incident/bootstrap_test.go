package incident

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/node/holder"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestIncident60BootstrapStoresNothingWithoutEveryNode(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Partitions: 4}, func(s *scenario) {
		s.cutPower(s.Nodes...)
		s.RollBack(0)
		s.ElectLeader()
		for _, target := range s.Nodes[:2] {
			target.Unmount()
			target.Start()
		}
		_, err := s.Bootstrap()
		require.ErrorIs(s.t, err, api.ErrBootstrapIncomplete)
		require.ErrorContains(s.t, err, "4 did not answer")
		s.requireNever(time.Minute, "the empty service stored an entry", func() bool { return s.GetLogLength() > 0 })
	})
}

func TestIncident60BootstrapDoesNotUseAnEarlierAnswer(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.RollBack(0)
		s.a.Unmount()
		s.b.Unmount()
		intact := s.c.Unmount()
		s.ElectLeader()
		s.b.Start()
		s.c.Start()
		_, err := s.Bootstrap()
		require.ErrorIs(s.t, err, api.ErrBootstrapIncomplete)

		s.c.Restore(intact)
		s.a.Start()
		_, err = s.Bootstrap()
		require.ErrorContains(s.t, err, "such as "+getName(s.c))
		require.Zero(s.t, s.GetLogLength())
	})
}

// lostFileVariants lists what is lost of a node whose tables are intact.
var lostFileVariants = map[string][]string{
	"log": {"log"}, "log and identity": {"log", "identity"}, "all but the tables": {"log", "identity", holder.Directory},
}

// loseMetadataAndFiles empties the metadata service, and starts each node without the named files.
func (s *scenario) loseMetadataAndFiles(names []string) {
	s.stopNodes(s.Nodes...)
	s.RollBack(0)
	s.ElectLeader()
	for _, target := range s.Nodes {
		tree := s.readTree(target)
		for _, name := range names {
			tree = tree.replaceSubtree(name, nil)
		}
		tree[node.AcceptFile] = nil
		s.writeTree(target, tree)
		target.Start()
		require.NoError(s.t, target.ExitErr)
	}
	s.Run(quietPeriod)
}

func TestIncident61NodeWithAnyDataRefusesABootstrap(t *testing.T) {
	runVariants(t, sim.Options{}, lostFileVariants, func(s *scenario, names []string) {
		s.writeTable(6)
		s.loseMetadataAndFiles(names)
		_, err := s.Bootstrap()
		if slices.Contains(names, holder.Directory) {
			require.ErrorContains(s.t, err, "bytes of tables")
		} else {
			require.ErrorIs(s.t, err, meta.ErrRolledBack, "the disk still has its service epoch")
		}
		s.requireNever(time.Minute, "a definition was stored", func() bool { return s.GetState().Definition != nil })
	})
}

// absentMark is the shared memory of a machine that has rebooted.
type absentMark struct{ node.HighWaterMark }

func (absentMark) Load(model.RunID) (wal.LSN, bool) { return 0, false }

// exportValues is `salvor inspect --export` on a stopped node. It returns the values by key.
func exportValues(target *sim.Node) (map[string]string, error) {
	values := map[string]string{}
	_, err := node.Inspect(target.Disk.FS(), node.InspectOptions{
		OpenHighWaterMark: func(model.Identity) (node.HighWaterMark, error) { return absentMark{}, nil },
		Exporter: &node.Exporter{Visit: func(page *node.ExportPage) error {
			for _, entry := range page.Entries {
				values[string(entry.Key)] = string(entry.Value)
			}
			return nil
		}},
	})
	return values, err
}

func TestIncident61ExportGivesWhatTheTablesHold(t *testing.T) {
	runVariants(t, sim.Options{}, lostFileVariants, func(s *scenario, names []string) {
		s.writeTable(1 + 20*int(s.seed%3))
		s.stopNodes(s.a)
		expected, err := exportValues(s.a)
		require.NoError(s.t, err)
		require.NotEmpty(s.t, expected)

		s.loseMetadataAndFiles(names)
		s.a.Kill()
		values, err := exportValues(s.a)
		require.ErrorContains(s.t, err, "the log has no manifest")
		require.Equal(s.t, expected, values)

		tree := s.readTree(s.a)
		for _, name := range slices.Sorted(maps.Keys(tree)) {
			if strings.HasPrefix(name, "tables/") {
				tree[name][len(tree[name])-1] ^= 1
			}
		}
		s.writeTree(s.a, tree)
		_, err = exportValues(s.a)
		require.ErrorContains(s.t, err, "does not match the digest in its name")
	})
}

func TestBootstrapRefusesOtherNodesThanThoseOfTheLeadersFile(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		s.RollBack(0)
		for _, target := range s.Nodes {
			target.Wipe()
			target.Start()
		}
		for expected, nodes := range map[string][]config.Node{
			"lacks node n0": s.Config.Nodes[1:], "has node extra": append(slices.Clip(s.Config.Nodes), config.Node{Name: "extra"}),
		} {
			file := *s.Config
			file.Nodes = nodes
			s.SetMemberFile(&file)
			s.ElectLeader()
			_, err := s.Bootstrap()
			require.ErrorContains(s.t, err, expected)
			require.Zero(s.t, s.GetLogLength())
		}
	})
}
