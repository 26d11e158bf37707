package load

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

const (
	valueHeaderSize = 40
	// fillerOffsetCount is the number of offsets at which a filler can begin in the filler text.
	fillerOffsetCount = 1 << 20
)

// getFillerText returns random base64 text, which is equal in all processes and compresses little.
var getFillerText = sync.OnceValue(func() []byte {
	random := make([]byte, base64.RawStdEncoding.DecodedLen(fillerOffsetCount+model.MaxValueSize))
	_, _ = rand.NewChaCha8([32]byte{}).Read(random) // Never fails.
	return base64.RawStdEncoding.AppendEncode(nil, random)
})

func selectFiller(header []byte, valueSize int) []byte {
	return getFillerText()[xxh3.Hash(header)%fillerOffsetCount:][:valueSize-valueHeaderSize]
}

// encodeValue overwrites buffer with the value of one put.
func encodeValue(buffer []byte, id history.ValueID, size int) []byte {
	var fields [valueHeaderSize / 2]byte
	binary.BigEndian.PutUint64(fields[0:], id.Writer)
	binary.BigEndian.PutUint64(fields[8:], id.Sequence)
	binary.BigEndian.PutUint32(fields[16:], uint32(size))
	header := hex.AppendEncode(buffer[:0], fields[:])
	return append(header, selectFiller(header, size)...)
}

// decodeValue returns the identity of value, or history.CorruptValue if encodeValue cannot have written it.
func decodeValue(value []byte) history.ValueID {
	if len(value) < valueHeaderSize || len(value) > model.MaxValueSize {
		return history.CorruptValue
	}
	var fields [valueHeaderSize / 2]byte
	header := value[:valueHeaderSize]
	_, err := hex.Decode(fields[:], header)
	id := history.ValueID{Writer: binary.BigEndian.Uint64(fields[0:]), Sequence: binary.BigEndian.Uint64(fields[8:])}
	if err != nil || id.Writer == 0 || int(binary.BigEndian.Uint32(fields[16:])) != len(value) ||
		!bytes.Equal(value[valueHeaderSize:], selectFiller(header, len(value))) {
		return history.CorruptValue
	}
	return id
}

// FindSequence returns the Sequence of the first of this session's values that begins in data.
func (s *Session) FindSequence(data []byte) (sequence uint64, found bool) {
	_, rest, _ := bytes.Cut(data, fmt.Appendf(nil, "%016x", s.writerID))
	sequence, err := strconv.ParseUint(string(rest[:min(16, len(rest))]), 16, 64)
	return sequence, err == nil && len(rest) >= 16
}

// GetLastSequence returns a number that separates the Sequence of earlier puts from that of later ones.
func (s *Session) GetLastSequence() uint64 { return s.lastNumber.Load() }
