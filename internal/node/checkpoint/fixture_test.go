package checkpoint

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/node/component/componenttest"
)

// testPrimary is a Primary and a component.Runtime. A method that it lacks panics.
type testPrimary struct {
	componenttest.View
	unimplemented
	elapsed   time.Duration
	decliners []model.NodeID
}

type unimplemented struct {
	Primary
	component.Runtime
}

func (p *testPrimary) Now() time.Duration { return time.Second + p.elapsed }

func (p *testPrimary) GetNextDecree() model.Decree { return p.GetLastDecree() + 1 }

func (p *testPrimary) ListDecliners(uint64) []model.NodeID { return p.decliners }

func (*testPrimary) MaybeReleaseTables() {}

// newFullScheduler returns the scheduler of an empty partition on node 1, whose disk is full.
func newFullScheduler(backup model.NodeID) (*Scheduler, *testPrimary) {
	primary := &testPrimary{}
	primary.Record, primary.Manifest = &model.Record{WriteSet: []model.Member{{Node: 1}, {Node: backup}}}, &model.Manifest{}
	env := &component.Shared{
		Runtime: primary, Node: 1, FullNodes: []model.NodeID{1},
		Identity: &model.Identity{Definition: &model.Definition{NodeNames: []string{"n0", "n1", "n2"}}},
	}
	return new(NewScheduler(env, primary, nil, nil, &MergeTurn{})), primary
}
