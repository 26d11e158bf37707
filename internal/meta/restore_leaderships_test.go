package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestOnlyALaterRevisionOfACommonLeadershipExcusesARun(t *testing.T) {
	named := model.Revision{Term: 3, Index: 30, Stamp: 33}
	source := []model.Revision{{Term: 2, Index: 20, Stamp: 22}, {Term: 4, Index: 40, Stamp: 44}}
	for seen, isExcused := range map[model.Revision]bool{
		{Term: 2, Index: 20, Stamp: 22}: false, {Term: 3, Index: 29, Stamp: 33}: false, {Term: 4, Index: 40, Stamp: 45}: false,
		{Term: 3, Index: 30, Stamp: 33}: true, {Term: 4, Index: 35, Stamp: 44}: true,
	} {
		require.Equal(t, isExcused, !lacksCommonLeadership(metastate.HeardDisk{Leaderships: []model.Revision{seen}}, named, source), "seen %+v", seen)
	}
}

// An earlier program stored its heard disks without Leaderships.
func TestDiskWithoutLeadershipsMustListARecentRun(t *testing.T) {
	named := model.Revision{Term: 3, Index: 30, Stamp: 33}
	isInHaltedLog := func(model.Revision) bool { return false }
	for forgottenTerm, isExposed := range map[uint64]bool{2: true, 4: false} {
		disk := metastate.HeardDisk{Newest: model.Revision{Term: 5, Index: 50, Stamp: 55}, ForgottenThrough: model.Revision{Term: forgottenTerm}}
		require.Equal(t, isExposed, mayHaveForkedBeforeRun(disk, 7, named, runSource{newest: named}, isInHaltedLog), "forgottenTerm %d", forgottenTerm)
	}
}

// A third disk has seen the leadership of named and that of the compared disk, which the source's definition may list as replaced.
func TestThirdDiskExcusesNoReplacedGeneration(t *testing.T) {
	named, newest := model.Revision{Term: 3, Index: 30, Stamp: 33}, model.Revision{Term: 5, Index: 50, Stamp: 55}
	compared, former := model.Member{Generation: 2}, model.FormerRun{Member: model.Member{Generation: 1}, Run: 7, Registration: named}
	dump := &wire.RecordDump{Generation: compared.Generation, Newest: newest, Leaderships: []model.Revision{newest}}
	disks := []metastate.HeardDisk{{}, {Leaderships: []model.Revision{named}}, {Leaderships: []model.Revision{named, newest}}}
	for _, isReplaced := range []bool{false, true} {
		source := &wire.RecordDump{Newest: named, Leaderships: disks[1].Leaderships, Definition: &model.Definition{}}
		unheard := metastate.UnheardDisks{
			HeardDisks: disks, HaltedLog: &metastate.HaltedLog{},
			KnownRuns: []metastate.KnownRun{{Member: former.Member, Run: former.Run, Term: named.Term, Index: named.Index, NamedAt: named, Source: 1}},
		}
		if isReplaced {
			source.Definition.Retained.FormerDisks = []model.RetainedDisk{{Member: compared, LastRun: 6}}
			unheard.KnownRuns = append(unheard.KnownRuns, metastate.KnownRun{Member: compared, Run: 6})
		}
		leader := &Leader{Service: &Service{state: &metastate.State{Unheard: unheard, TermOffset: newest.Term}, cluster: &model.Definition{}}}
		isImage := predatesFormerRun(0, summarizeDisk(0, dump, nil), former, leader.cluster, unheard.HaltedLog.Contains, newRunSource(source, compared, disks))
		require.Equal(t, isReplaced, isImage, "heard disk")
		require.Equal(t, isReplaced, leader.predatesKnownRun(0, dump), "returned disk")
	}
}
