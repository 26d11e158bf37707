package archive

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const testPartition = 7

func newEntries(value []byte) []model.Entry {
	entries := []model.Entry{
		{Ballot: 1, Decree: 1, Time: 10, Kind: model.EntrySet, Key: []byte("a"), Value: value, ExpiresAt: 99, Previous: "old"},
		{Ballot: 2, Decree: 9, Skipped: 7, Time: 20, Kind: model.EntryDelete, Key: []byte("b"), Value: []byte{}},
	}
	entries[0].Digest = entries[0].ComputeDigest(testPartition, model.Digest{})
	entries[1].Digest = entries[1].ComputeDigest(testPartition, entries[0].Digest)
	return entries
}

func encodeTestLog(entries []model.Entry) (data []byte, headerSize uint64) {
	return encodeLog([]Chunk{new(ChunkEncoder).EncodeChunk(testPartition, model.Position{}, entries)}, &LogHeader{ClusterTime: 5})
}

func decodeTestLog(data []byte, headerSize uint64) (entries []model.Entry, err error) {
	chunks, err := decodeLog(data, headerSize)
	for index := 0; err == nil && index < len(chunks); index++ {
		entries, err = chunks[index].decodeEntries()
	}
	return entries, err
}

func setEnvelopeDigest(envelope []byte) {
	digest := computeDigest(envelope[digestSize:])
	copy(envelope, digest[:])
}

func TestFormatVersion1StaysReadable(t *testing.T) {
	key, isValid := parseName[batchKey]("c/batches/0/a-b-5c.batch")
	require.True(t, isValid)
	data, err := hex.DecodeString("2709f171857717764948a197a6630aec535641520100000092919707930000c4100000000000000000000000000000000093" +
		"0209c410de13347ccdbfa7a3df71a83056a73bcc145041c4100f115d9680cc6a660ceff8a864df5e910528b52ffd0000c50100e4029d0101c410000a01c40161c4" +
		"0576616c756592000000c263a36f6c649d0209071402c40162c40092000000c200a002003de50d100707")
	require.NoError(t, err)
	entries, err := decodeTestLog(data, key.HeaderSize)
	require.NoError(t, err)
	require.Equal(t, newEntries([]byte("value")), entries)
}

func TestLaterFormatVersionIsNotDamage(t *testing.T) {
	data, headerSize := encodeTestLog(newEntries(nil))
	data[digestSize+len(magic)]++
	setEnvelopeDigest(data[:headerSize])
	_, err := decodeTestLog(data, headerSize)
	require.ErrorContains(t, err, "format version 2")
	require.False(t, IsDamage(err))
}

// FuzzDamagedLog requires that every changed byte and every truncation is noticed.
func FuzzDamagedLog(f *testing.F) {
	for offset := range uint(200) {
		f.Add([]byte("value"), offset, byte(1<<(offset%8)))
	}
	f.Fuzz(func(t *testing.T, value []byte, offset uint, mask byte) {
		expected := newEntries(append([]byte{}, value...))
		data, headerSize := encodeTestLog(expected)
		entries, err := decodeTestLog(data, headerSize)
		require.NoError(t, err)
		require.Equal(t, expected, entries)
		offset %= uint(len(data))
		_, err = decodeTestLog(data[:offset], headerSize)
		require.ErrorIs(t, err, ErrCorrupt)
		data[offset] ^= max(mask, 1)
		_, err = decodeTestLog(data, headerSize)
		require.ErrorIs(t, err, ErrCorrupt)
	})
}

// FuzzDecoders gives arbitrary content valid digests, so that it reaches the decoders.
func FuzzDecoders(f *testing.F) {
	entries := newEntries([]byte("value"))
	data, headerSize := encodeTestLog(entries)
	f.Add(data[envelopePrefixSize:headerSize], model.Append(nil, &entries[0]), formatName("c", segmentKey{After: 3, Time: -1}))
	f.Fuzz(func(t *testing.T, header, encoded []byte, name string) {
		envelope := slices.Concat(data[:envelopePrefixSize], header)
		setEnvelopeDigest(envelope)
		_, _ = decodeTestLog(slices.Concat(envelope, data[headerSize:]), uint64(len(envelope)))
		for _, content := range [][]byte{encoded, getCompressor().EncodeAll(encoded, nil)} {
			_, _ = (&Chunk{ChunkHeader{Digest: computeDigest(content)}, content}).decodeEntries()
		}
		if key, isValid := parseName[segmentKey](name); isValid {
			parsed, _ := parseName[segmentKey](formatName("c", key))
			require.Equal(t, key, parsed)
		}
	})
}
