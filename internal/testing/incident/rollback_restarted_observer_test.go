package incident

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// The observer has seen the revision of the drop, but holds no record that changed in it.
func TestIncident27NodeWithoutChangedRecordRemembersRevision(t *testing.T) {
	script := func(s *scenario) {
		observer := s.Nodes[slices.IndexFunc(s.Nodes, func(node *sim.Node) bool { return !slices.Contains(s.getWriteSet(), node) })]
		s.waitForIdleDisks()
		lengthBeforeDrop := s.GetLogLength()
		s.dropReplica(s.c)
		s.writeKey()
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.cutPower(s.a, s.b, observer)

		s.RollBack(lengthBeforeDrop)
		epoch := s.GetRecord(0).Epoch
		s.c.Start()
		observer.Start()
		s.ElectLeader()
		s.requireNever(2*s.Config.Settings.IsolationTimeout, "the rolled-back service changed the record", func() bool {
			return s.GetRecord(0).Epoch != epoch
		})
	}
	for _, version := range []model.ClusterVersion{sim.VersionWithoutLineage, model.MaxClusterVersion} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) { runScript(t, sim.Options{Nodes: 4, Version: version}, script) })
	}
}
