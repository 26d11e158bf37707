package transport

import (
	"encoding/binary"
	"hash/crc32"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
