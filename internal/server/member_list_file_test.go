package server

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/discovery"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func TestStoredMemberListAppliesOnlyAtTheSameAddress(t *testing.T) {
	cluster := &config.Cluster{Metas: []config.Meta{{Name: "m0", Address: "first:7400"}}}
	fileSystem := fault.NewDisk(func() time.Duration { return 0 }).FS()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	runNode := func(address string, received *model.MemberList) []config.Meta {
		process := &Process{FS: fileSystem, Logger: slog.New(slog.DiscardHandler), directory: discovery.NewDirectory(cluster, nil)}
		process.directory.UpdateList(received)
		process.keepMemberList(ended, address)
		return process.directory.ListMembers()
	}
	require.Equal(t, cluster.Metas, runNode("node:7410", nil))
	_, _, err := vfs.ReadMirrored(fileSystem, memberListFile)
	require.Error(t, err, "the founders need no file")

	changed := []config.Meta{{Name: "m3", Address: "second:7400"}}
	runNode("node:7410", &model.MemberList{Index: 9, Members: changed})
	require.Equal(t, changed, runNode("node:7410", nil))
	require.Equal(t, cluster.Metas, runNode("clone:7410", nil))
}
