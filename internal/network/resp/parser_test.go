package resp

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
)

// parseCommands returns the complete commands of source. It keeps up to keptCount arguments of each, and
// discards the others.
func parseCommands(source io.Reader, keptCount int) (commands [][]string) {
	for parser := newParser(source); ; {
		argumentCount, err := parser.startCommand()
		var arguments []string
		for index := 0; err == nil && index < argumentCount; index++ {
			var length int
			if length, err = parser.readLength(); err != nil || index == keptCount || length > model.MaxKeySize {
				break
			}
			var argument []byte
			argument, err = parser.readArgument()
			arguments = append(arguments, string(argument))
		}
		if err != nil || parser.discardCommand() != nil {
			return commands
		}
		commands = append(commands, arguments)
	}
}

func TestInlineQuoting(t *testing.T) {
	for line, expected := range map[string][][]string{
		" SET\tkey  value ":            {{"SET", "key", "value"}},
		`SET "a\"\x00\n b" ''`:         {{"SET", "a\"\x00\n b", ""}},
		`SET 'it\'s \n' a"b` + "\xff":  {{"SET", `it's \n`, `a"b` + "\xff"}},
		`SET "it\'s"`:                  {{"SET", "it's"}},
		`SET "unterminated`:            nil,
		`SET "no"separator`:            nil,
		`SET "invalid \q escape" text`: nil,
	} {
		require.Equal(t, expected, parseCommands(strings.NewReader(line+"\r\n"), unlimited), line)
	}
}

func FuzzParser(f *testing.F) {
	f.Add([]byte("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$0\r\n\r\nGET \"k\\x00\" 'a b'\n*0\r\n*1\r\n$536870912\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		commands := parseCommands(bytes.NewReader(input), unlimited)
		require.Equal(t, commands, parseCommands(iotest.OneByteReader(bytes.NewReader(input)), unlimited))
		require.Len(t, parseCommands(bytes.NewReader(input), 1), len(commands), "discarding keeps the command boundaries")
		var encoded []byte
		for _, command := range commands {
			encoded = append(encoded, encodeCommand(command...)...)
		}
		require.Equal(t, commands, parseCommands(bytes.NewReader(encoded), unlimited))
	})
}

// FuzzConnection requires that any input ends its connection, ends its last reply and leaks no memory.
func FuzzConnection(f *testing.F) {
	f.Add([]byte(
		"SET k v\nPUT k v\nMGET k k\nDEL k\nSCAN 0 MATCH * COUNT 5\nHELLO 2 AUTH default x\nINFO all\n*2\r\n$4\r\nECHO\r\n$1\r\nx\r\n"))
	f.Add([]byte("MULTI\nSELECT 1\nEXEC\nGET k\nRESET\nMULTI\nCLIENT REPLY OFF\n"))
	f.Add([]byte("HELLO 3 SETNAME a\nCLIENT MAINT_NOTIFICATIONS ON\nCLIENT INFO\nCLUSTER SHARDS\nCOMMAND INFO get x\n"))
	f.Add([]byte("WATCH k\nMULTI\nSALVOR.ONCE k 1\nRPUSH {k}l a b\nPUT k v GET\nSALVOR.RECEIPT k\nEXEC\nLPOP {k}l\nLPOP {k}l\nMSET a 1 b 2 {a}c 3\nMGET a b {a}c\nMULTI\nDEL a b\n"))
	fixture := startServer(f, routertest.Start(f, 2), defaultLimits)
	established := fixture.newEstablishedSocket()
	f.Fuzz(func(t *testing.T, input []byte) {
		socket := &memorySocket{input: bytes.NewReader(input)}
		connection := newConnection(fixture.server, socket, established, 1, proxyPort)
		connection.serveCommands()
		require.Zero(t, connection.pipeline.memory.heldBytes.Load())
		require.Empty(t, connection.pipeline.queues)
		require.True(t, socket.output.Len() == 0 || bytes.HasSuffix(socket.output.Bytes(), []byte("\r\n")))
	})
}

// memorySocket implements the methods of net.Conn that a connection uses.
type memorySocket struct {
	net.Conn
	input  io.Reader
	output bytes.Buffer
}

func (s *memorySocket) Read(buffer []byte) (int, error) { return s.input.Read(buffer) }
func (s *memorySocket) Write(data []byte) (int, error)  { return s.output.Write(data) }
func (*memorySocket) SetReadDeadline(time.Time) error   { return nil }
func (*memorySocket) SetWriteDeadline(time.Time) error  { return nil }
func (*memorySocket) Close() error                      { return nil }
