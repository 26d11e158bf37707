package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestIncident57UnknownEntryInTheLogPreventsTheStart(t *testing.T) {
	driver := startPrimary(t)
	entry := model.Entry{Ballot: 1, Decree: 1, Kind: 9, Key: []byte("key")}
	entry.Digest = entry.ComputeDigest(0, model.Digest{})
	driver.node.appendRecord(&model.LogHeader{Entry: &model.EntryHeader{Entry: entry}}, nil)
	driver.runUntilIdle()
	require.Equal(t, driver.node.pipeline.GetAppendedLSN(), driver.node.pipeline.GetDurableLSN())
	_, err := Start(&queueDriver{}, driver.node.options)
	require.ErrorContains(t, err, "decree 1 has kind 9")
}
