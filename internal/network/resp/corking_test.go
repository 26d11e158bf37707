package resp

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
)

func TestSetsOfOneKeyInOneInputNeedOneCommit(t *testing.T) {
	sockettest.Run(t, testSetsOfOneKeyInOneInputNeedOneCommit)
}

func testSetsOfOneKeyInOneInputNeedOneCommit(t *testing.T) {
	client := startFixture(t).dialServer()
	client.sendInput("SET key first\nSET other value\nSET key second\nGET key\n")
	client.requireLines(`\+OK`, `\+OK`, `\+OK`, `\$6`, "second")
	client.sendInput("PUT key third\n")
	client.requireLines(`\*3`, `:\d+`, `:\d+`, ":3")
}

func TestCommandIsAnsweredWhileItsSuccessorIsIncomplete(t *testing.T) {
	sockettest.Run(t, testCommandIsAnsweredWhileItsSuccessorIsIncomplete)
}

func testCommandIsAnsweredWhileItsSuccessorIsIncomplete(t *testing.T) {
	client := startFixture(t).dialServer()
	for range 2 { // The routes and the connection to the node exist the second time.
		client.sendInput("SET key value\nEXISTS k")
		client.requireLines(`\+OK`)
		client.sendInput("ey\n")
		client.requireLines(":1")
	}
}

func TestWriteToAFullSocketNeitherBlocksNorLosesBytes(t *testing.T) {
	sockettest.Run(t, testWriteToAFullSocketNeitherBlocksNorLosesBytes)
}

func testWriteToAFullSocketNeitherBlocksNorLosesBytes(t *testing.T) {
	f := startFixture(t)
	listener := porttest.OpenListener(t)
	defer listener.Close()
	sender, err := sockettest.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	socket := newClientSocket(f.server, &transport.QuotaConn{Socket: sender.(transport.Socket)}, nil)
	var expected []byte
	for extraCount := 0; extraCount < 3; {
		chunk := bytes.Repeat(fmt.Append(nil, len(expected)), 1000)
		_, err := socket.Write(chunk)
		require.NoError(t, err)
		if expected = append(expected, chunk...); !socket.isOutputSent() {
			extraCount++
		}
	}
	drained := make(chan error, 1)
	go func() { drained <- errors.Join(socket.drainOutput(), sender.Close()) }()
	actual, err := io.ReadAll(receiver)
	require.NoError(t, errors.Join(err, <-drained))
	require.True(t, bytes.Equal(expected, actual))
}
