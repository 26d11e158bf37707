package clients

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
)

// driver runs one command, given as its words.
type driver func(words ...string) (string, error)

// errDriverEnded is no error of the library.
var errDriverEnded = errors.New("the driver has ended")

// library is a Redis library with the driver of its cluster client.
type library struct {
	name string
	// installedPath exists once testdata/install has run. It and commandLine are empty for go-redis.
	installedPath string
	commandLine   []string
}

const python = "../../bin/python/bin/python"

var libraries = []library{
	{name: "go-redis"},
	{"redis-py", python, []string{python, "testdata/redis_py.py"}},
	{"ioredis", "testdata/node_modules", []string{"node", "testdata/node_driver.js", "ioredis"}},
	{"node-redis", "testdata/node_modules", []string{"node", "testdata/node_driver.js", "node-redis"}},
}

// isSkipped reports whether the library is missing outside CI.
func (l library) isSkipped() bool {
	_, err := os.Stat(l.installedPath)
	return l.installedPath != "" && err != nil && os.Getenv("CI") != "true"
}

// startDriver starts a client that is told only of the first node.
func (l library) startDriver(t *testing.T, cluster *config.Cluster) driver {
	tlsConfig, password, err := credentials.LoadRESPClient(cluster)
	require.NoError(t, err)
	seed := cluster.Nodes[0].ClientAddress
	if l.commandLine == nil {
		client := redis.NewClusterClient(&redis.ClusterOptions{
			Addrs: []string{seed}, TLSConfig: tlsConfig, Password: password, ClientName: "parcels",
		})
		t.Cleanup(func() { _ = client.Close() })
		return newGoRedisDriver(t, client)
	}
	host, port, err := net.SplitHostPort(seed)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), l.commandLine[0], l.commandLine[1:]...)
	command.Args = append(command.Args, host, port, filepath.Join(cluster.GetCredentialsDirectory(), credentials.AuthorityFile))
	command.Env, command.Stderr = append(os.Environ(), "REDIS_PASSWORD="+password), t.Output()
	return startProcessDriver(t, command)
}

func startProcessDriver(t *testing.T, command *exec.Cmd) driver {
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	replies := bufio.NewScanner(output)
	return func(words ...string) (string, error) {
		if _, err := fmt.Fprintln(input, strings.Join(words, " ")); err != nil || !replies.Scan() {
			return "", errDriverEnded
		}
		if result, isResult := strings.CutPrefix(replies.Text(), "+"); isResult {
			return result, nil
		}
		return "", errors.New(replies.Text())
	}
}

func newGoRedisDriver(t *testing.T, client redis.Cmdable) driver {
	return func(words ...string) (string, error) {
		if words[0] == "SET" {
			return client.Set(t.Context(), words[1], words[2], 0).Result()
		}
		value, err := client.Get(t.Context(), words[1]).Result()
		if errors.Is(err, redis.Nil) {
			return "", nil
		}
		return value, err
	}
}
