package meta

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/pinecrest-freight/salvor/internal/config"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

func applyToNewService(data []byte) error {
	service := NewService(&testDriver{}, config.NewCluster(1), slog.New(slog.DiscardHandler))
	return service.Apply(proto.Revision{Term: 1, Index: 1}, data)
}

func TestIncident57CommandWithAnUnknownFieldIsRefused(t *testing.T) {
	fieldCount, fields, err := msgp.ReadArrayHeaderBytes(proto.Append(nil, &Command{Stamp: 1}))
	require.NoError(t, err)
	extended := append(msgp.AppendArrayHeader([]byte{formatVersion}, fieldCount+1), fields...)
	require.NoError(t, applyToNewService(msgp.AppendInt(extended, 0)))
	require.ErrorIs(t, applyToNewService(msgp.AppendInt(extended, 1)), proto.ErrUnknownField)
}

func TestIncident57MemberRefusesALaterClusterVersion(t *testing.T) {
	command := &Command{Definition: &proto.Definition{Version: proto.MaxClusterVersion + 1}}
	require.ErrorContains(t, applyToNewService(encodeVersioned(command)), "supports versions")
}

func TestFirstDefinitionKeepsTheRegisteredIDs(t *testing.T) {
	state := &State{Nodes: []NodeRecord{{Address: proto.NodeAddress{Name: "b"}}, {}, {Address: proto.NodeAddress{Name: "gone"}}}}
	file := &config.Cluster{Nodes: []config.Node{{Name: "new"}, {Name: "unstarted"}, {Name: "b"}}}
	require.Equal(t, []string{"b", "unstarted", "gone", "new"}, newDefinition(file, state, proto.MinClusterVersion).NodeNames)
}
