package transport

import (
	"bytes"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// writeLogConn keeps each write.
type writeLogConn struct {
	net.Conn
	writes [][]byte
}

func (c *writeLogConn) Write(data []byte) (int, error) {
	c.writes = append(c.writes, bytes.Clone(data))
	return len(data), nil
}

// splittingConn writes records of 16 KiB, as TLS does.
type splittingConn struct{ net.Conn }

func (c splittingConn) Write(data []byte) (int, error) {
	for record := range slices.Chunk(data, 16<<10) {
		if _, err := c.Conn.Write(record); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestRecordsShareASystemCallAndAreCounted(t *testing.T) {
	socket, counter := &writeLogConn{}, &TrafficCounter{}
	buffer := &recordBuffer{Conn: countingConn{socket, counter}}
	data := bytes.Repeat([]byte("0123456"), recordBatchSize/3)
	count, err := batchingConn{Conn: splittingConn{buffer}, buffer: buffer}.Write(data)
	require.NoError(t, err)
	require.Equal(t, len(data), count)
	require.Len(t, socket.writes, 3)
	require.Equal(t, data, slices.Concat(socket.writes...))
	for _, expected := range []int{len(data), 0} {
		_, outbound := counter.TakeByteCounts()
		require.EqualValues(t, expected, outbound)
	}
}
