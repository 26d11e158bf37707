package archive

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/tinylib/msgp/msgp"
	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// FormatVersion is the version of the names and of the envelope.
	FormatVersion = 1
	magic         = "SVAR"
	digestSize    = len(model.Digest{})
	// envelopePrefixSize covers the digest, the magic and the version.
	envelopePrefixSize = digestSize + len(magic) + 4
	// MaxChunkSize is the size of entries after which a writer ends a chunk.
	MaxChunkSize = 1 << 20
	// maxObjectSize bounds what a reader allocates for an object other than a table, and for the entries of a chunk.
	maxObjectSize = 128 << 20
)

// The constructors fail only for invalid options.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(MaxChunkSize))
		return encoder
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxObjectSize))
		return decoder
	})
)

func computeDigest(data []byte) model.Digest { return xxh3.Hash128(data).Bytes() }

func encodeEnvelope(value msgp.Marshaler) []byte {
	data := binary.LittleEndian.AppendUint32(append(make([]byte, digestSize), magic...), FormatVersion)
	data = model.Append(data, value)
	digest := computeDigest(data[digestSize:])
	copy(data, digest[:])
	return data
}

// decodeEnvelope fails with ErrCorrupt only for a wrong digest, so the intact object of a later program is not taken for damage.
func decodeEnvelope(data []byte, value msgp.Unmarshaler) error {
	if len(data) < envelopePrefixSize || computeDigest(data[digestSize:]) != model.Digest(data) {
		return fmt.Errorf("%w: its envelope does not match its digest", ErrCorrupt)
	}
	if version := binary.LittleEndian.Uint32(data[digestSize+len(magic):]); version != FormatVersion {
		return fmt.Errorf("the object has format version %d, and this program reads version %d", version, FormatVersion)
	}
	return model.Decode(data[envelopePrefixSize:], value)
}

// Chunk is consecutive committed entries of one partition, compressed.
type Chunk struct {
	ChunkHeader
	Data []byte
}

// ChunkEncoder reuses its buffers for many chunks. It is not safe for concurrent use.
type ChunkEncoder struct{ encoded, compressed []byte }

// EncodeChunk returns the chunk of entries, which follow the position after. It omits their digests, which a reader computes.
func (e *ChunkEncoder) EncodeChunk(partition model.PartitionID, after model.Position, entries []model.Entry) Chunk {
	header := ChunkHeader{Partition: partition, After: after, Last: entries[len(entries)-1].Position()}
	e.encoded = e.encoded[:0]
	var entry model.Entry
	for _, entry = range entries {
		entry.Digest, header.Time = model.Digest{}, max(header.Time, entry.Time)
		e.encoded = model.Append(e.encoded, &entry)
	}
	e.compressed = getCompressor().EncodeAll(e.encoded, e.compressed[:0])
	header.EntrySize, header.Size, header.Digest = int64(len(e.encoded)), int64(len(e.compressed)), computeDigest(e.compressed)
	return Chunk{header, append([]byte(nil), e.compressed...)}
}

// decodeEntries returns the entries once their digests have led from After to Last.
func (c *Chunk) decodeEntries() (entries []model.Entry, err error) {
	if computeDigest(c.Data) != c.Digest {
		return nil, fmt.Errorf("%w: the entries of partition %d after decree %d do not match their digest", ErrCorrupt, c.Partition, c.After.Decree)
	}
	encoded, err := getDecompressor().DecodeAll(c.Data, nil)
	position := c.After
	for err == nil && len(encoded) > 0 {
		var entry model.Entry
		if encoded, err = entry.UnmarshalMsg(encoded); entry.PreviousDecree() != position.Decree || entry.Decree <= position.Decree {
			break
		}
		entry.Digest = entry.ComputeDigest(c.Partition, position.Digest)
		entries, position = append(entries, entry), entry.Position()
	}
	if err != nil {
		return nil, fmt.Errorf("decode the entries of partition %d after decree %d: %w", c.Partition, c.After.Decree, err)
	}
	if position != c.Last || len(entries) == 0 {
		return nil, fmt.Errorf("%w: the entries of partition %d do not lead to the digest of decree %d", ErrCorrupt, c.Partition, c.Last.Decree)
	}
	return entries, nil
}

// encodeLog returns a batch or a segment, and the size of its envelope. It sets header.Chunks.
func encodeLog(chunks []Chunk, header *LogHeader) (data []byte, headerSize uint64) {
	header.Chunks = make([]ChunkHeader, len(chunks))
	size := 0
	for index := range chunks {
		header.Chunks[index], size = chunks[index].ChunkHeader, size+len(chunks[index].Data)
	}
	envelope := encodeEnvelope(header)
	data = append(make([]byte, 0, len(envelope)+size), envelope...)
	for index := range chunks {
		data = append(data, chunks[index].Data...)
	}
	return data, uint64(len(envelope))
}

// decodeLog splits a batch or a segment. It does not verify the chunks.
func decodeLog(data []byte, headerSize uint64) ([]Chunk, error) {
	var header LogHeader
	headerSize = min(headerSize, uint64(len(data)))
	if err := decodeEnvelope(data[:headerSize], &header); err != nil {
		return nil, err
	}
	chunks, rest := make([]Chunk, len(header.Chunks)), data[headerSize:]
	for index, chunk := range header.Chunks {
		if chunk.Size <= 0 || chunk.Size > int64(len(rest)) {
			return nil, fmt.Errorf("%w: chunk %d has %d bytes, and %d remain", ErrCorrupt, index, chunk.Size, len(rest))
		}
		chunks[index], rest = Chunk{chunk, rest[:chunk.Size]}, rest[chunk.Size:]
	}
	if len(rest) > 0 {
		return nil, fmt.Errorf("%w: %d bytes follow its last chunk", ErrCorrupt, len(rest))
	}
	return chunks, nil
}
