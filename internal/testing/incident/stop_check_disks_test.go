package incident

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestStopCheckNamesFullDisks(t *testing.T) {
	runScript(t, smallDiskOptions, func(s *scenario) {
		for _, node := range s.Nodes {
			node.Disk.SetFreeBytes(new(int64(smallDiskSize)))
		}
		refusal, _ := s.writeUntilRefused(maxFillingKeyCount)
		require.NotNil(s.t, refusal)
		check, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.StopCheck, error)) { leader.CheckStop(getNames(s.b), done) })
		require.NoError(s.t, err)
		require.Regexp(s.t, api.ConditionDisksFull, fmt.Sprintf("%#v", check.Conditions))
	})
}
