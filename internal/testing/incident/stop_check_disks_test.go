package incident

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
)

func TestStopCheckNamesFullDisks(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		for _, node := range s.Nodes {
			node.Disk.SetFreeBytes(new(int64(smallDiskSize)))
		}
		refusal, _ := s.writeUntilRefused(maxFillingKeyCount)
		require.NotNil(s.t, refusal)
		check := s.checkStop(s.b)
		require.Regexp(s.t, api.ConditionDisksFull, fmt.Sprintf("%#v", check.Conditions))
		require.False(s.t, check.OK)
		require.NotEmpty(s.t, check.FullNodes)
		require.Subset(s.t, getNames(s.a, s.c), check.FullNodes)
		require.Empty(s.t, check.WaitingFor)
	})
}

// One full disk costs no write until a write set of two needs it.
func TestStopCheckNeedsSpaceOnBothRemainingDisks(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		s.limitFreeBytes(s.c, 900<<10)
		s.writeKey()
		require.Len(s.t, s.getWriteSet(), 3)
		check := s.checkStop(s.b)
		require.False(s.t, check.OK)
		require.Equal(s.t, getNames(s.c), check.FullNodes)
		require.True(s.t, s.checkStop(s.c).OK)
	})
}
