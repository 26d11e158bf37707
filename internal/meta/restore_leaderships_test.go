package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestOnlyALaterRevisionOfACommonLeadershipExcusesARun(t *testing.T) {
	named := model.Revision{Term: 3, Index: 30, Stamp: 33}
	source := []model.Revision{{Term: 2, Index: 20, Stamp: 22}, {Term: 4, Index: 40, Stamp: 44}}
	for seen, isExcused := range map[model.Revision]bool{
		{Term: 2, Index: 20, Stamp: 22}: false, {Term: 3, Index: 29, Stamp: 33}: false, {Term: 4, Index: 40, Stamp: 45}: false,
		{Term: 3, Index: 30, Stamp: 33}: true, {Term: 4, Index: 35, Stamp: 44}: true,
	} {
		require.Equal(t, isExcused, !lacksCommonLeadership([]model.Revision{seen}, named, source), "seen %+v", seen)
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
