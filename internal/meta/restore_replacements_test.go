package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The disk of generation 2 has stopped before its definition listed the replaced generation.
func TestDiskWithoutFormerDisksNeedsTheBranchOfItsPeer(t *testing.T) {
	named := model.Revision{Term: 3, Index: 30, Stamp: 33}
	former := model.FormerRun{Member: model.Member{Generation: 1}, Run: 7, Registration: named}
	peer := &wire.RecordDump{Newest: named, Leaderships: []model.Revision{named}}
	definition := &model.Definition{NodeNames: []string{"n0", "n1"}}
	leader := &Leader{Service: &Service{state: &metastate.State{}}}
	for newest, isImage := range map[model.Revision]bool{{Term: 5, Index: 50, Stamp: 55}: true, {Term: 3, Index: 50, Stamp: 33}: false} {
		dump := &wire.RecordDump{
			Address: wire.NodeAddress{Run: 9}, Runs: []model.RunID{9}, Generation: 2, Newest: newest, Leaderships: []model.Revision{newest},
		}
		require.Equal(t, isImage, leader.findImages(definition, []*wire.RecordDump{dump, peer}, nil)[0], "without entries, newest %+v", newest)
		source := newRunSource(peer, model.Member{Generation: 2}, nil)
		require.Equal(t, isImage, predatesFormerRun(0, summarizeDisk(0, dump, nil), former, definition, leader.state.Contains, source),
			"without the named run, newest %+v", newest)
	}
}

func TestEmptyDiskThatTheHaltedServiceRegisteredIsAnImage(t *testing.T) {
	applied, lost := model.Revision{Term: 5, Index: 50, Stamp: 55}, model.Revision{Term: 3, Index: 60, Stamp: 33}
	definition := &model.Definition{NodeNames: []string{"n0"}}
	leader := &Leader{Service: &Service{state: &metastate.State{Definition: definition, Applied: applied, Leaderships: []model.Revision{applied}}}}
	for newest, isImage := range map[model.Revision]bool{applied: true, lost: false} {
		dump := &wire.RecordDump{Address: wire.NodeAddress{Run: 9}, Runs: []model.RunID{9}, Generation: 2, Newest: newest}
		require.Equal(t, isImage, leader.findImages(definition, []*wire.RecordDump{dump}, nil)[0], "newest %+v", newest)
	}
}
