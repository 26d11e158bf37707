package clients

import (
	"bytes"
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
)

// lossyProxy replaces the reply to the first command named commandName by the end of its connection.
type lossyProxy struct {
	// addresses holds one address for each cluster port, and portReplacer puts their ports into CLUSTER SLOTS and MOVED.
	addresses    []string
	portReplacer *strings.Replacer
	commandName  string
	// commandCount counts those commands, except the ones that a node has redirected.
	commandCount atomic.Int32
	// hasTransientError is set once a node has answered with an error that a failover or a stall causes.
	hasTransientError atomic.Bool
}

var transientErrorPattern = regexp.MustCompile(`(?m)^-(TRYAGAIN|UNKNOWN|READONLY|UNAVAILABLE)\b`)

func getPort(address string) string { return address[strings.LastIndexByte(address, ':')+1:] }

func startLossyProxy(t *testing.T, nodes []config.Node, commandName string) *lossyProxy {
	p := &lossyProxy{commandName: commandName}
	var replacements []string
	var listeners []net.Listener
	for _, node := range nodes {
		listener, err := net.Listen("tcp", porttest.ReserveAddress(t))
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		address := listener.Addr().String()
		listeners, p.addresses = append(listeners, listener), append(p.addresses, address)
		replacements = append(replacements, ":"+getPort(node.GetClusterClientAddress())+"\r", ":"+getPort(address)+"\r")
	}
	p.portReplacer = strings.NewReplacer(replacements...)
	for index, listener := range listeners {
		go func() {
			for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
				go p.serveConnection(client, nodes[index].GetClusterClientAddress())
			}
		}()
	}
	return p
}

func (p *lossyProxy) serveConnection(client net.Conn, nodeAddress string) {
	defer client.Close()
	server, err := net.Dial("tcp", nodeAddress)
	if err != nil {
		return
	}
	var losesReply, awaitsReply atomic.Bool
	go func() {
		defer server.Close()
		reader := redcon.NewReader(client)
		for command, err := reader.ReadCommand(); err == nil; command, err = reader.ReadCommand() {
			if bytes.EqualFold(command.Args[0], []byte(p.commandName)) {
				awaitsReply.Store(true)
				if p.commandCount.Add(1) == 1 {
					losesReply.Store(true)
				}
			}
			_, _ = server.Write(command.Raw)
		}
	}()
	buffer := make([]byte, 1<<16)
	for size, err := server.Read(buffer); err == nil && !losesReply.Load(); size, err = server.Read(buffer) {
		if bytes.Contains(buffer[:size], []byte("-MOVED ")) && awaitsReply.Swap(false) {
			p.commandCount.Add(-1)
		}
		if transientErrorPattern.Match(buffer[:size]) {
			p.hasTransientError.Store(true)
		}
		_, _ = client.Write([]byte(p.portReplacer.Replace(string(buffer[:size]))))
	}
}

// sendGoRedisWrite does what the scripts testdata/lost_reply.* do.
func sendGoRedisWrite(t *testing.T, address, mode, resends string) (outcome string) {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{address}, MaxRedirects: map[string]int{"off": -1}[resends]})
	defer client.Close()
	var err error
	if mode == "single" {
		err = client.Set(t.Context(), "key", "payload", 0).Err()
	} else {
		pipeline := client.Pipeline()
		pipeline.Set(t.Context(), "key", "payload", 0)
		pipeline.Get(t.Context(), "key")
		_, err = pipeline.Exec(t.Context())
	}
	if err != nil {
		return "error"
	}
	return "success"
}

// The settings are those of the column "Turn that off with" in docs/connect.md.
func TestDocumentedSettingsPreventResends(t *testing.T) {
	c := startClusterWithTLS(t, 1, false)
	for _, variant := range []library{
		{name: "go-redis"},
		{"redis-py", python, []string{python, "testdata/lost_reply.py"}},
		{"redis-py-async", python, []string{python, "testdata/lost_reply.py", "async"}},
		{"ioredis", "testdata/node_modules", []string{"node", "testdata/lost_reply.js", "ioredis"}},
		{"node-redis", "testdata/node_modules", []string{"node", "testdata/lost_reply.js", "node-redis"}},
	} {
		for _, mode := range []string{"single", "pipeline"} {
			t.Run(variant.name+"/"+mode, func(t *testing.T) {
				if variant.isSkipped() {
					t.Skip("run testdata/install")
				}
				if variant.name != "node-redis" { // It has no resends to turn off.
					require.Equal(t, "success after 2 SET", c.sendWriteWithLostReply(t, variant, mode, "default"))
				}
				result := c.sendWriteWithLostReply(t, variant, mode, "off")
				if variant.name == "redis-py" && mode == "pipeline" {
					require.Equal(t, "success after 2 SET", result, "the documented exception: redis-py's synchronous cluster pipeline")
					return
				}
				require.Equal(t, "error after 1 SET", result)
			})
		}
	}
}

// sendWriteWithLostReply returns what the library reports, and how often it has sent the write, in the first attempt whose
// only fault is the lost reply.
func (c *cluster) sendWriteWithLostReply(t *testing.T, variant library, mode, resends string) string {
	for deadline := time.Now().Add(testTimeout); ; {
		proxy := startLossyProxy(t, c.Config.Nodes, "SET")
		result := sendWriteThroughProxy(t, proxy, variant, mode, resends)
		if !proxy.hasTransientError.Load() {
			return result
		}
		require.True(t, time.Now().Before(deadline), "a node has returned a transient error in every attempt")
	}
}

func sendWriteThroughProxy(t *testing.T, proxy *lossyProxy, variant library, mode, resends string) string {
	address := proxy.addresses[0]
	var outcome string
	if words := variant.commandLine; words == nil {
		outcome = sendGoRedisWrite(t, address, mode, resends)
	} else {
		command := exec.CommandContext(t.Context(), words[0], append([]string{words[1], getPort(address), mode, resends}, words[2:]...)...)
		command.Stderr = t.Output()
		output, err := command.Output()
		require.NoError(t, err)
		outcome = strings.TrimSpace(string(output))
	}
	return fmt.Sprintf("%s after %d SET", outcome, proxy.commandCount.Load())
}
