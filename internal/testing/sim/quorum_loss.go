package sim

import (
	"cmp"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// ObserveWithoutQuorum returns what `salvor diagnose` assembles from the reachable nodes and, if hasMember is set, from
// one surviving member.
func (c *Cluster) ObserveWithoutQuorum(hasMember bool) (*meta.Provisional, error) {
	var states []*metastate.State
	if hasMember {
		// The member has restarted, so it has applied none of its log.
		encoded, err := meta.NewService(followerDriver{}, c.Config, c.logger).CaptureView(nil, c.replayMetaLog)()
		state, decodeErr := meta.DecodeView(encoded)
		if err = cmp.Or(err, decodeErr); err != nil {
			return nil, err
		}
		states = append(states, state)
	}
	var views []*wire.NodeView
	for _, node := range c.Nodes {
		if node.run != nil && !node.run.paused {
			views = append(views, &wire.NodeView{})
			c.checkError(model.Decode(model.Append(nil, node.run.node.GetView(nil)), views[len(views)-1]))
		}
	}
	return meta.NewProvisional(c.Config, states, views, int64(c.now))
}

func (c *Cluster) replayMetaLog(_ uint64, apply func(model.Revision, []byte) error) error {
	for _, entry := range c.meta.log {
		if err := apply(entry.revision, entry.command); err != nil {
			return err
		}
	}
	return nil
}

// loseQuorum cuts the power of the metadata quorum and of some nodes at once, possibly for longer than the isolation
// timeout, and diagnoses the cluster meanwhile.
func (s *schedule) loseQuorum(*Node) {
	duration := s.drawPause() * time.Duration(1+s.random.IntN(3))
	s.countFault("metadata quorum loss", duration)
	s.DeposeLeader(0)
	for _, node := range s.Nodes {
		if s.random.IntN(2) == 0 {
			s.cutPower(node)
		}
	}
	s.runDuringFaults(duration/2, s.checkProvisionalDiagnosis)
	s.runDuringFaults(duration, s.ElectLeader)
}

func (s *schedule) checkProvisionalDiagnosis() {
	provisional, err := s.ObserveWithoutQuorum(s.random.IntN(2) == 0)
	if s.checkError(err); err != nil {
		return
	}
	for _, partition := range provisional.Diagnose(nil).Partitions {
		s.Coverage["provisional verdict "+partition.Verdict]++
		if partition.Loss != nil && partition.Loss.Token != "" {
			s.failf("the provisional loss report of partition %d has the token %s", partition.ID, partition.Loss.Token)
		}
	}
}
