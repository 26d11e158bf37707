package upgrade

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

// The reply to a GET is a value, absentReply, or "-" and the prefix of an error.
const (
	absentReply      = "(nil)"
	damagedReply     = "-DAMAGED"
	unavailableReply = "-UNAVAILABLE"
)

// replies maps each key to the reply to its GET.
type replies map[string]string

func isError(reply string) bool { return strings.HasPrefix(reply, "-") }

func getPartition(key string) int { return int(crc32.ChecksumIEEE([]byte(key)) % partitionCount) }

// generateValues returns a value of version for each step-th of the first count keys that start with prefix.
func generateValues(prefix string, count, step int, version string) replies {
	values := replies{}
	for index := 0; index < count; index += step {
		key := fmt.Sprintf("%s:%04d", prefix, index)
		values[key] = fmt.Sprintf("%s %.12x", version, sha256.Sum256([]byte(key+version)))
	}
	return values
}

func (r replies) filter(keep func(key, reply string) bool) replies {
	kept := maps.Clone(r)
	maps.DeleteFunc(kept, func(key, reply string) bool { return !keep(key, reply) })
	return kept
}

func (r replies) selectPartition(partition int) replies {
	return r.filter(func(key, _ string) bool { return getPartition(key) == partition })
}

func (r replies) replaceAll(reply string) replies {
	replaced := replies{}
	for key := range r {
		replaced[key] = reply
	}
	return replaced
}

// openClient connects to the first node that is alive. The caller closes the client.
func (c *cluster) openClient() (client *redis.Client) {
	c.waitUntil("a node accepts a connection", func() string {
		var status struct {
			Nodes []struct {
				Alive         bool
				ClientAddress string `json:"client_address"`
			}
		}
		_, output := c.runCommand(&status, "status")
		for _, node := range status.Nodes {
			// The leader withholds an unconfirmed address, and go-redis replaces an empty Addr by localhost:6379.
			if node.Alive && node.ClientAddress != "" && strings.Contains(c.readClusterFile(), node.ClientAddress) {
				client = redis.NewClient(&redis.Options{
					Addr: node.ClientAddress, MaxRetries: -1, DialerRetries: 1, DisableIdentity: true, ReadTimeout: time.Minute,
				})
				if client.Ping(c.t.Context()).Err() == nil {
					return ""
				}
				client.Close()
			}
		}
		return output
	})
	return client
}

// executePipeline sends the command of each key, in the order of the keys.
func (c *cluster) executePipeline(keys replies, getCommand func(key string) []any) replies {
	client := c.openClient()
	defer client.Close()
	pipeline, commands, results := client.Pipeline(), map[string]*redis.Cmd{}, replies{}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		commands[key] = pipeline.Do(c.t.Context(), getCommand(key)...)
	}
	_, _ = pipeline.Exec(c.t.Context()) // Each command holds its own error.
	for key, command := range commands {
		switch result, err := command.Result(); {
		case errors.Is(err, redis.Nil):
			results[key] = absentReply
		case err != nil:
			prefix, _, _ := strings.Cut(err.Error(), " ")
			results[key] = "-" + strings.TrimSuffix(prefix, ":")
		default:
			results[key] = fmt.Sprint(result)
		}
	}
	return results
}

func (c *cluster) readKeys(keys replies) replies {
	return c.executePipeline(keys, func(key string) []any { return []any{"GET", key} })
}

// writeKeys stores values, deletes the keys whose value is absentReply, and repeats each write until it is acknowledged.
func (c *cluster) writeKeys(values replies) {
	c.t.Helper()
	c.waitUntil("every write is acknowledged", func() string {
		results := c.executePipeline(values, func(key string) []any {
			if values[key] == absentReply {
				return []any{"DEL", key}
			}
			return []any{"SET", key, values[key]}
		})
		values = values.filter(func(key, _ string) bool { return isError(results[key]) })
		for key := range values {
			return fmt.Sprintf("%d writes failed, such as that of %s with %s", len(values), key, results[key])
		}
		return ""
	})
}

// requireReplies waits until every key has its expected reply to GET.
func (c *cluster) requireReplies(expected replies) {
	c.t.Helper()
	c.waitForReplies(expected, c.readKeys)
}

// requireCommandReplies waits until every command in expected has its reply.
func (c *cluster) requireCommandReplies(expected replies) {
	c.t.Helper()
	c.waitForReplies(expected, func(commands replies) replies { return c.executePipeline(commands, splitCommand) })
}

// waitForReplies repeats read until it returns expected. Until then a reply may be an error, but no other value.
func (c *cluster) waitForReplies(expected replies, read func(replies) replies) {
	c.t.Helper()
	c.waitUntil("every reply is the expected one", func() (difference string) {
		for key, reply := range read(expected) {
			if !isError(reply) {
				require.Equal(c.t, expected[key], reply, "reply for %s, of partition %d", key, getPartition(key))
			} else if reply != expected[key] {
				difference = fmt.Sprintf("%s, of partition %d, answers %s, expected %s", key, getPartition(key), reply, expected[key])
			}
		}
		return difference
	})
}

// requireScan requires SCAN to return exactly the keys with a value, apart from those that start with inFlightPrefix.
func (c *cluster) requireScan(expected replies) {
	client := c.openClient()
	defer client.Close()
	scanned := replies{}
	for cursor, isDone := uint64(0), false; !isDone; isDone = cursor == 0 {
		keys, nextCursor, err := client.Scan(c.t.Context(), cursor, "", 500).Result()
		require.NoError(c.t, err)
		for _, key := range keys {
			if !strings.HasPrefix(key, inFlightPrefix) || expected[key] != "" {
				scanned[key] = expected[key]
			}
		}
		cursor = nextCursor
	}
	require.Equal(c.t, expected.filter(func(_, reply string) bool { return reply != absentReply }), scanned, "keys of SCAN")
}
