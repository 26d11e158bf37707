package meta

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func applyToNewService(data []byte) error {
	service := NewService(&testDriver{}, config.NewCluster(1), slog.New(slog.DiscardHandler))
	return service.Apply(model.Revision{Term: 1, Index: 1}, data)
}

func TestIncident57CommandWithAnUnknownFieldIsRefused(t *testing.T) {
	fieldCount, fields, err := msgp.ReadArrayHeaderBytes(model.Append(nil, &metastate.Command{Stamp: 1}))
	require.NoError(t, err)
	extended := append(msgp.AppendArrayHeader([]byte{metastate.FormatVersion}, fieldCount+1), fields...)
	require.NoError(t, applyToNewService(msgp.AppendInt(extended, 0)))
	require.ErrorIs(t, applyToNewService(msgp.AppendInt(extended, 1)), model.ErrUnknownField)
}

func TestIncident57MemberRefusesALaterClusterVersion(t *testing.T) {
	command := &metastate.Command{Definition: &model.Definition{Version: model.MaxClusterVersion + 1}}
	require.ErrorContains(t, applyToNewService(metastate.EncodeVersioned(command)), "supports versions")
}

func TestFirstDefinitionKeepsTheRegisteredIDs(t *testing.T) {
	state := &metastate.State{
		Nodes: []metastate.NodeRecord{{Address: wire.NodeAddress{Name: "b"}}, {}, {Address: wire.NodeAddress{Name: "gone"}}},
	}
	file := &config.Cluster{Nodes: []config.Node{{Name: "new"}, {Name: "unstarted"}, {Name: "b"}}}
	require.Equal(t, []string{"b", "unstarted", "gone", "new"}, leadership.NewDefinition(file, state, model.MinClusterVersion).NodeNames)
}

func TestBootstrapRefusesAnotherPartitionCountThanTheLeadersFile(t *testing.T) {
	service := NewService(&testDriver{}, config.NewCluster(8), slog.New(slog.DiscardHandler))
	service.BecomeLeader(1, 5)
	var refusal error
	service.leader.Bootstrap(config.NewCluster(16), func(_ api.Bootstrap, err error) { refusal = err })
	require.ErrorContains(t, refusal, "has 8 partitions, and this one has 16")
	require.True(t, service.leader.proposals.Next.IsEmpty())
}
