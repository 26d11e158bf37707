package resp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
)

// CRC-16 is linear, and SCAN returns keys in the order of their slots, so a standalone client can stay within one node's slots.
func TestConsecutiveKeysProveNoClusterClient(t *testing.T) {
	f := startFixture(t)
	f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
	for _, library := range []string{"ioredis", "redis-py"} {
		client := f.dialWithKeys(library, listOwnedKeys())
		client.sendInput("EXISTS foo\n")
		client.requireLines(":0")
	}
	client := f.dialBeforeMove("redis-py", listOwnedKeys())
	client.sendInput("EXISTS foo\n")
	client.requireLines(":0")
}

// The connection that replaces a redirected one starts without a proof, and outdated slots keep it from giving one.
func TestConnectionThatStartsWithOutdatedSlotsIsNeverRedirected(t *testing.T) {
	f := startFixture(t)
	f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
	client := f.dialWithKeys("ioredis", append([]string{"foo"}, listOwnedKeys()...))
	knownbug.ExpectSymptom(t, 382, !client.isRedirected("foo"), "the cluster client of ioredis never learns of a node that has returned")
}

// isRedirected reports whether a command on the missing key gets MOVED. Any other error fails the test.
func (c *rawClient) isRedirected(key string) bool {
	c.sendInput("EXISTS %s\n", key)
	reply, err := c.reader.ReadString('\n')
	require.NoError(c.t, err)
	require.Regexp(c.t, "^(:0|-MOVED )", reply)
	return reply[0] == '-'
}

func TestScanningClientIsNotRedirectedDuringAMove(t *testing.T) {
	f := startFixture(t)
	f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
	client := f.dialBeforeMove("ioredis", listOwnedKeys())
	client.sendInput("SCAN 0\n")
	client.requireLines(`\*2`, `\$1`, "0", `\*0`)
	require.False(t, client.isRedirected("foo"))
}

// In each case, the standalone client and the cluster client send the same bytes.
func TestKeysDoNotAlwaysIdentifyTheClientOfIORedis(t *testing.T) {
	f := startFixture(t)
	f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
	knownbug.ExpectSymptom(t, 730, !f.dialWithKeys("ioredis", listOwnedKeys()).isRedirected("foo"),
		"a cluster client that has lost its connection to the owner of foo gets no MOVED while no slot moves")
	knownbug.ExpectSymptom(t, 241, f.dialBeforeMove("ioredis", listOwnedKeys()).isRedirected("foo"),
		"a standalone client gets MOVED after the slot of foo has moved")
}

// The tests with sockets wait for longer than maxRefreshDelay.
func TestLostSlotIsReportedAfterTheQuietPeriod(t *testing.T) {
	moves := &slotMoves{foundAt: time.Hour}
	moves.ownedUntil[0] = moves.foundAt
	tracker := slotTracker{moves: moves, evidenceBits: requiredEvidenceBits}
	require.Equal(t, slotUnremarkable, tracker.noteSlot(0, moves, moves.foundAt+time.Second-1))
	require.Equal(t, slotLost, tracker.noteSlot(0, moves, moves.foundAt+time.Second))
}
