package bulk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// docs/design/formats/export.md describes this format.
const (
	binaryMagic     = "SALVOR\x00\x01"
	frameHeaderSize = 8
	maxFrameSize    = 16 << 20
)

var (
	checksumTable      = crc32.MakeTable(crc32.Castagnoli)
	errMalformedRecord = errors.New("the record is truncated or malformed")
)

func appendBinaryRecord(buffer []byte, r *record) []byte {
	part := r.partIndex << 1
	if r.hasMore {
		part |= 1
	}
	buffer = model.AppendSized(append(buffer, byte(r.valueType)), r.key)
	for _, field := range [...]uint64{uint64(r.expiresAt), uint64(r.head), part, uint64(len(r.items))} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	for _, item := range r.items {
		buffer = model.AppendSized(buffer, item)
	}
	return buffer
}

// recordDecoder reads the records of one frame. After isMalformed is set, each read returns a zero value.
type recordDecoder struct {
	rest        []byte
	isMalformed bool
}

func (d *recordDecoder) readNumber() uint64 {
	number, size := binary.Uvarint(d.rest)
	if size <= 0 {
		d.rest, d.isMalformed = nil, true
		return 0
	}
	d.rest = d.rest[size:]
	return number
}

func (d *recordDecoder) readBytes() (data []byte) {
	size := d.readNumber()
	if size > uint64(len(d.rest)) {
		d.rest, d.isMalformed = nil, true
		return nil
	}
	data, d.rest = d.rest[:size:size], d.rest[size:]
	return data
}

// readRecord needs a rest that is not empty. It reuses r.items.
func (d *recordDecoder) readRecord(r *record) error {
	*r, d.rest = record{valueType: model.ValueType(d.rest[0]), items: r.items[:0]}, d.rest[1:]
	r.key, r.expiresAt, r.head = d.readBytes(), model.ClusterTime(d.readNumber()), int64(d.readNumber())
	part := d.readNumber()
	r.partIndex, r.hasMore = part>>1, part&1 != 0
	for count := d.readNumber(); count > 0 && !d.isMalformed; count-- {
		r.items = append(r.items, d.readBytes())
	}
	if d.isMalformed {
		return errMalformedRecord
	}
	return nil
}

// frameChain is the checksum of the payloads of a file so far. Each frame stores it, so a missing or moved frame is detected.
type frameChain uint32

func (c *frameChain) addPayload(payload []byte) uint32 {
	*c = frameChain(crc32.Update(uint32(*c), checksumTable, payload))
	return uint32(*c)
}

// writeFrame writes payload as one frame. An empty one ends the file.
func (c *frameChain) writeFrame(output io.Writer, payload []byte) error {
	header := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))), c.addPayload(payload))
	if _, err := output.Write(header); err != nil {
		return err
	}
	_, err := output.Write(payload)
	return err
}

// readFrame returns the next payload, or io.EOF after the frame that ends the file.
func (c *frameChain) readFrame(input *bufio.Reader) ([]byte, error) {
	var header [frameHeaderSize]byte
	_, err := io.ReadFull(input, header[:])
	size := binary.LittleEndian.Uint32(header[:])
	if size > maxFrameSize {
		return nil, fmt.Errorf("the file is damaged: a frame has %d bytes, limit is %d", size, maxFrameSize)
	}
	payload := make([]byte, size)
	if err == nil {
		_, err = io.ReadFull(input, payload)
	}
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return nil, errors.New("the file is truncated")
	case err != nil:
		return nil, err
	case c.addPayload(payload) != binary.LittleEndian.Uint32(header[4:]):
		return nil, errors.New("the file is damaged: a frame has a wrong checksum")
	case size > 0:
		return payload, nil
	}
	if _, err = input.ReadByte(); err == nil {
		err = errors.New("the file has data after its last frame")
	}
	return nil, err
}
