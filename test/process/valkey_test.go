package process

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/redcon"
)

// transientError matches the replies that a failover may cause. The two servers' keys may differ after one.
var transientError = regexp.MustCompile(`^-(TRYAGAIN|UNKNOWN|READONLY|UNAVAILABLE) `)

// startValkey runs the reference server on a Unix socket, and returns a connection to it.
func startValkey(t *testing.T) *lineConn {
	program, err := exec.LookPath("valkey-server")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("valkey-server is not installed")
	}
	require.NoError(t, err)
	directory := t.TempDir()
	server := exec.Command(program, "--port", "0", "--unixsocket", "socket", "--save", "")
	server.Dir = directory
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	})
	var conn net.Conn
	require.Eventually(t, func() bool {
		conn, err = net.Dial("unix", filepath.Join(directory, "socket"))
		return err == nil
	}, testTimeout, 10*time.Millisecond)
	t.Cleanup(func() { _ = conn.Close() })
	return &lineConn{conn, t, bufio.NewReader(conn)}
}

// runPipeline returns each reply as its lines and bulk strings.
func (c *lineConn) runPipeline(commands ...[]string) (replies [][]string) {
	var encoded []byte
	for _, command := range commands {
		encoded = redcon.AppendAny(encoded, command)
	}
	require.NoError(c.t, c.SetDeadline(time.Now().Add(testTimeout)))
	_, err := c.Write(encoded)
	require.NoError(c.t, err)
	for range commands {
		replies = append(replies, c.readReply())
	}
	return replies
}

// countChildren returns the number of replies that belong to the aggregate which line starts, or 0.
func countChildren(line string) int {
	length, _ := strconv.Atoi(line[1:])
	return max(length, 0) * map[byte]int{'*': 1, '~': 1, '%': 2}[line[0]]
}

func (c *lineConn) readReply() (parts []string) {
	for remainingCount := 1; remainingCount > 0; remainingCount-- {
		line := c.readLine()
		parts, remainingCount = append(parts, line), remainingCount+countChildren(line)
		if length, _ := strconv.Atoi(line[1:]); line[0] == '$' && length >= 0 {
			bulk := make([]byte, length+2)
			_, err := io.ReadFull(c.reader, bulk)
			require.NoError(c.t, err)
			parts = append(parts, string(bulk[:length]))
		}
	}
	return parts
}

// scanKeys returns the sorted keys that match pattern, or an error reply.
func (c *lineConn) scanKeys(pattern string, options ...string) (keys []string) {
	for cursor := "0"; ; {
		reply := c.runPipeline(append([]string{"SCAN", cursor, "MATCH", pattern, "COUNT", "100"}, options...))[0]
		if len(reply) == 1 {
			return reply
		}
		for index := 5; index < len(reply); index += 2 {
			keys = append(keys, reply[index])
		}
		if cursor = reply[2]; cursor == "0" {
			slices.Sort(keys)
			return append([]string{"keys"}, slices.Compact(keys)...)
		}
	}
}

// normalizeReply removes what may differ: the text of an arity error, and the time that has elapsed since an expiry was set.
func normalizeReply(command, reply []string) []string {
	const arityError = "-ERR wrong number of arguments"
	unit := map[string]time.Duration{"TTL": time.Second, "PTTL": time.Millisecond}[strings.ToUpper(command[0])]
	if number, err := strconv.ParseInt(reply[0][1:], 10, 64); err == nil && unit != 0 && number >= 0 {
		return []string{(time.Duration(number) * unit).Round(expiryStep).String()}
	} else if strings.HasPrefix(reply[0], arityError) {
		return []string{arityError}
	}
	return reply
}

// compareSequence returns false if a failover has ended the sequence early.
func compareSequence(t *testing.T, salvor, valkey *lineConn, generator *commandGenerator) bool {
	hello := []string{"HELLO", generator.pickWord("2", "3")}
	salvor.runPipeline(hello, []string{"CLIENT", "SETNAME", ""})
	valkey.runPipeline(hello, []string{"CLIENT", "SETNAME", ""})
	for range 12 {
		commands := make([][]string, 1<<generator.random.IntN(7))
		for index := range commands {
			commands[index] = generator.drawCommand()
		}
		pattern := generator.prefix + generator.pickWord("*", "[0-2]", "[^1]", "?")
		expected := append(valkey.runPipeline(commands...), valkey.scanKeys(pattern))
		actual := append(salvor.runPipeline(commands...), salvor.scanKeys(pattern))
		commands = append(commands, []string{"SCAN", pattern})
		for index, command := range commands {
			if transientError.MatchString(actual[index][0]) {
				t.Logf("%q: %s", command, actual[index][0])
				return false
			}
			require.Equal(t, normalizeReply(command, expected[index]), normalizeReply(command, actual[index]),
				"%q after %q", command, commands[:index])
		}
	}
	return true
}

func TestRepliesEqualThoseOfValkey(t *testing.T) {
	t.Parallel()
	valkey, c := startValkey(t), startSmallCluster(t)
	salvor := c.dialAddress(c.Config.Nodes[0].ClientAddress)
	for seed := range *sequenceCount {
		for attempt := 0; !compareSequence(t, salvor, valkey, newCommandGenerator(seed, fmt.Sprintf("%d.%d:", seed, attempt))); attempt++ {
			require.Less(t, attempt, 5, "seed %d is refused repeatedly", seed)
			c.waitUntilHealthy()
		}
	}
}
