package state

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestDecodeStampReadsEachCommandFormat(t *testing.T) {
	command := &Command{Stamp: 7, Rollback: strings.Repeat("x", minCompressedSize)}
	compressed := command.Encode()
	require.EqualValues(t, compressedFormatVersion, compressed[0])
	require.EqualValues(t, 7, DecodeStamp(compressed))
	require.EqualValues(t, 7, DecodeStamp(EncodeVersioned(command)))
	require.Zero(t, DecodeStamp(nil))
}

func TestDecodeLeadershipsNeedsOnlyAPrefix(t *testing.T) {
	const prefixSize = 1 << 20 // snapshotPrefixSize of package consensus
	state := &State{Rollback: strings.Repeat("x", 2*prefixSize)}
	for offset := range uint64(maxLeadershipCount) {
		value := math.MaxInt64 + offset
		state.Apply(model.Revision{Term: value, Index: value}, &Command{Stamp: value})
	}
	data := EncodeVersioned(state)
	leaderships, applied := DecodeLeaderships(data[:prefixSize])
	require.Equal(t, state.Leaderships, leaderships)
	require.Equal(t, state.Applied, applied)

	for length := range 200 {
		leaderships, applied = DecodeLeaderships(data[:length])
		require.Empty(t, leaderships, "a partial list would contradict later commands")
		require.Zero(t, applied)
	}
}
