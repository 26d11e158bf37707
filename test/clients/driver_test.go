package clients

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
)

// driver runs one operation, given as its words:
//
//	SET key value, GET key
//	PIPELINE key       pushes 1, 2 and 3 onto the list in one pipeline, and returns its elements
//	TRANSACTION key    does the same in a transaction
//	SCAN pattern       returns the number of matching keys in a scan of the cluster, with repetitions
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

// startDriver starts a cluster client that is told only of the first node's proxy port.
func (l library) startDriver(t *testing.T, cluster *config.Cluster) driver {
	return l.startClient(t, cluster, "cluster", cluster.Nodes[0].ClientAddress)
}

// startClient starts a client of the mode "cluster" or "standalone".
func (l library) startClient(t *testing.T, cluster *config.Cluster, mode, seed string) driver {
	tlsConfig, password, err := credentials.LoadRESPClient(cluster)
	require.NoError(t, err)
	if l.commandLine == nil {
		client := redis.NewUniversalClient(&redis.UniversalOptions{
			Addrs: []string{seed}, TLSConfig: tlsConfig, Password: password, ClientName: "parcels", IsClusterMode: mode == "cluster",
		})
		t.Cleanup(func() { _ = client.Close() })
		return newGoRedisDriver(t, client)
	}
	host, port, err := net.SplitHostPort(seed)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), l.commandLine[0], l.commandLine[1:]...)
	command.Args = append(command.Args, mode, host, port, filepath.Join(cluster.GetCredentialsDirectory(), credentials.AuthorityFile))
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
		switch words[0] {
		case "SET":
			return client.Set(t.Context(), words[1], words[2], 0).Result()
		case "PIPELINE":
			return pushElements(t.Context(), client.Pipeline(), words[1])
		case "TRANSACTION":
			return pushElements(t.Context(), client.TxPipeline(), words[1])
		case "SCAN":
			return countScannedKeys(t.Context(), client, words[1])
		}
		value, err := client.Get(t.Context(), words[1]).Result()
		if errors.Is(err, redis.Nil) {
			return "", nil
		}
		return value, err
	}
}

func pushElements(ctx context.Context, batch redis.Pipeliner, key string) (string, error) {
	for element := 1; element <= 3; element++ {
		batch.RPush(ctx, key, element)
	}
	elements := batch.LRange(ctx, key, 0, -1)
	_, err := batch.Exec(ctx)
	return strings.Join(elements.Val(), ","), err
}

func countScannedKeys(ctx context.Context, client redis.Cmdable, pattern string) (_ string, err error) {
	var keyCount atomic.Int64
	scanNode := func(ctx context.Context, node *redis.Client) error {
		iterator := node.Scan(ctx, 0, pattern, 100).Iterator()
		for range iterator.Vals(ctx) {
			keyCount.Add(1)
		}
		return iterator.Err()
	}
	if cluster, isCluster := client.(*redis.ClusterClient); isCluster {
		err = cluster.ForEachMaster(ctx, scanNode)
	} else {
		err = scanNode(ctx, client.(*redis.Client))
	}
	return fmt.Sprint(keyCount.Load()), err
}
