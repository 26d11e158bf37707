package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// With its former disk, m4 makes six voters, of which the three that remain are no quorum.
func TestNoMemberMayStopWhileADiskSucceedsAnother(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		file := *s.Config
		file.Metas = []config.Meta{{Name: "m0"}, {Name: "m1"}, {Name: "m2"}, {Name: "m3"}, {Name: "m4"}}
		s.SetMemberFile(&file)
		s.ElectLeader()
		s.Run(time.Second)
		for _, isBeingReplaced := range []bool{true, false} {
			for _, member := range file.Metas {
				s.SetMemberContact(member.Name, meta.MemberContact{HeardAt: time.Hour, CurrentAt: time.Hour, IsBeingReplaced: isBeingReplaced && member.Name == "m4"})
			}
			for _, stopped := range [][]string{{"m0", "m1"}, {"m0", "m4"}, {"m4"}} {
				check, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.StopCheck, error)) { leader.CheckStop(stopped, done) })
				require.NoError(s.t, err)
				require.Equal(s.t, isBeingReplaced, check.LosesQuorum, "%v", stopped)
			}
		}
	})
}
