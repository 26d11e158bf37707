package meta

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

func TestMemberStopsOnlyForALeaderOrMajorityThatLacksFields(t *testing.T) {
	s := NewService(nil, &config.Cluster{Metas: []config.Meta{{Name: "m0"}, {Name: "m1"}, {Name: "m2"}}}, slog.Default())
	s.cluster.Version = 3
	incomplete := model.Software{Build: "early", Min: 2, Max: 3}
	s.SetMemberSoftware("m0", model.GetSoftware())
	s.SetMemberSoftware("m1", incomplete)
	require.NoError(t, s.CheckMemberSoftware("m0"))
	require.NoError(t, s.CheckMemberSoftware("m2"))
	require.ErrorContains(t, s.CheckMemberSoftware("m1"), "stop every process")

	s.SetMemberSoftware("m2", model.Software{Build: "released", Min: 2, Max: 2}) // It stops by itself.
	require.NoError(t, s.CheckMemberSoftware("m0"))
	s.SetMemberSoftware("m2", incomplete)
	require.ErrorContains(t, s.CheckMemberSoftware("m0"), "stop every process")
	s.cluster.Version = 2
	require.NoError(t, s.CheckMemberSoftware("m1"))
}
