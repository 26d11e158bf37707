package meta

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/pinecrest-freight/salvor/internal/admin"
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

func TestIncident47RebuildRefusesAnOrderThatTheRecordsContradict(t *testing.T) {
	records := []*proto.Record{{Copies: []proto.Copy{{Node: 0, Run: 10}, {Node: 1, Run: 11}}}}
	dumps := []*proto.RecordDump{{Address: proto.NodeAddress{Run: 10}, Records: records}, {Address: proto.NodeAddress{Run: 11}, Records: records}}
	require.NoError(t, checkDumps(&proto.Definition{NodeNames: []string{"a", "b"}}, dumps))
	slices.Reverse(dumps)
	require.ErrorContains(t, checkDumps(&proto.Definition{NodeNames: []string{"b", "a"}}, dumps), "b as node 1, and the cluster file as node 0")
}

func TestBootstrapRefusesAnotherPartitionCountThanTheLeadersFile(t *testing.T) {
	service := NewService(&testDriver{}, config.NewCluster(8), slog.New(slog.DiscardHandler))
	service.BecomeLeader(1, 5)
	var refusal error
	service.leader.Bootstrap(config.NewCluster(16), func(_ admin.Bootstrap, err error) { refusal = err })
	require.ErrorContains(t, refusal, "has 8 partitions, and this one has 16")
	require.True(t, service.leader.command.isEmpty())
}

func TestRebuildRefusesVersion1DisksBesideAnotherBootstrap(t *testing.T) {
	foreign, records := &proto.Definition{NodeNames: []string{"a", "b"}, Origin: 7}, []*proto.Record{{}}
	dumps := []*proto.RecordDump{{Records: records}, {Records: records, Definition: foreign}}
	require.ErrorContains(t, checkDumps(foreign, dumps), "groups [[a] [b]]")
}
