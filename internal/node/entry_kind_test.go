package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

func TestIncident57UnknownEntryInTheLogPreventsTheStart(t *testing.T) {
	driver := startPrimary(t)
	entry := proto.Entry{Ballot: 1, Decree: 1, Kind: 9, Key: []byte("key")}
	entry.Digest = entry.ComputeDigest(0, proto.Digest{})
	driver.node.appendRecord(&proto.LogHeader{Entry: &proto.EntryHeader{Entry: entry}}, nil)
	driver.runUntilIdle()
	require.Equal(t, driver.node.log.appended, driver.node.log.durable)
	_, err := Start(&queueDriver{}, driver.node.options)
	require.ErrorContains(t, err, "decree 1 has kind 9")
}
