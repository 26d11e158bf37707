package transport

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestReceiveLogsWhyAMessageCannotBeDecoded(t *testing.T) {
	sender, receiver := net.Pipe()
	payload := []byte{0xff}
	header := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, 1), crc32.Checksum(payload, castagnoli))
	go func() {
		_, _ = sender.Write(append(header, payload...))
		_ = sender.Close()
	}()
	var output strings.Builder
	conn := NewConn(receiver)
	conn.logWarning = slog.New(slog.NewTextHandler(&output, nil)).Warn
	_, err := conn.Receive()
	require.Error(t, err)
	require.Contains(t, output.String(), err.Error())
}

// Each byte declares one element, for which a decoder would allocate a whole structure.
func TestClientCannotDeclareMillionsOfElements(t *testing.T) {
	const elementCount = 2 << 20
	for _, message := range []wire.Message{&wire.Replication{}, &wire.FeedRequest{}, &wire.RequestBatch{}} {
		payload := msgp.AppendArrayHeader(msgp.AppendArrayHeader(wire.AppendMessage(nil, message)[:1], 1), elementCount)
		payload = append(payload, bytes.Repeat(msgp.AppendArrayHeader(nil, 0), elementCount)...)
		header := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(payload))), crc32.Checksum(payload, castagnoli))
		sender, receiver := net.Pipe()
		go func() {
			_, _ = sender.Write(append(header, payload...))
			_ = sender.Close()
		}()
		conn := NewConn(receiver)
		conn.logWarning = slog.New(slog.DiscardHandler).Warn
		NewMemoryPool(1 << 30).AddConn(conn)
		_, err := conn.Receive()
		require.ErrorContains(t, err, "limit", "%T", message)
	}
}
