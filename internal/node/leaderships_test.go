package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestLeadershipsKeepTheNewestRevisionOfTheLastLeaders(t *testing.T) {
	var leaderships, expected []model.Revision
	for term := uint64(model.MaxLeadershipCount + 2); term > 0; term-- {
		for _, index := range []uint64{2, 3, 1} {
			leaderships = addLeadership(leaderships, model.Revision{Term: term, Index: index, Stamp: term})
		}
	}
	for term := uint64(3); term <= model.MaxLeadershipCount+2; term++ {
		expected = append(expected, model.Revision{Term: term, Index: 3, Stamp: term})
	}
	require.Equal(t, expected, leaderships)
}
