package state

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func newLargeCommand() *Command {
	command := &Command{Stamp: 1}
	for partition := range model.PartitionID(2000) {
		command.Limits = append(command.Limits, LimitChange{Partition: partition, Epoch: 1 << 40, Limit: 1 << 40})
	}
	return command
}

func TestLargeCommandIsCompressed(t *testing.T) {
	command := newLargeCommand()
	plain := EncodeVersioned(command)
	compressed := command.Encode()
	require.Less(t, len(compressed), len(plain)/2)
	dense := command.EncodeWithZstandard()
	require.Less(t, len(dense), len(compressed))
	require.Error(t, new(Command).Decode(dense[:len(dense)-1]))
	for _, data := range [][]byte{plain, compressed, dense} {
		decoded := &Command{}
		require.NoError(t, decoded.Decode(data))
		require.Equal(t, command.Limits, decoded.Limits)
	}
	require.Error(t, new(Command).Decode(compressed[:len(compressed)-1]))
}

func TestCompressedCommandHasASizeLimit(t *testing.T) {
	data := binary.AppendUvarint([]byte{compressedFormatVersion}, maxCompressedSize+1)
	require.ErrorContains(t, new(Command).Decode(data), "limit")
}

func FuzzDecodeCommand(f *testing.F) {
	f.Add(newLargeCommand().Encode())
	f.Add(newLargeCommand().EncodeWithZstandard())
	f.Add([]byte{compressedFormatVersion})
	f.Fuzz(func(_ *testing.T, data []byte) { _ = new(Command).Decode(data) })
}
