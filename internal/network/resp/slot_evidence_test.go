package resp

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
)

// CRC-16 is linear, so the slots of consecutive keys are not independent.
func TestConsecutiveKeysProveNoClusterClient(t *testing.T) {
	owners, isProven := assignSlots([]bool{true, true, true, true}), false
	for node := range 4 {
		var tracker slotTracker
		tracker.setOwnedSlots(owners.listRanges(func(block int) bool { return owners[block] == node }), 0)
		for index := 1070; index < 1100; index++ {
			tracker.noteSlot(computeSlot(fmt.Appendf(nil, "parcel:%d:lock", index)))
		}
		isProven = isProven || tracker.use == slotUseProven
	}
	knownbug.ExpectSymptom(t, 241, isProven, "a node takes a standalone ioredis client for a cluster client")
}

// The connection that replaces a redirected one starts without a proof, and outdated slots keep it from giving one.
func TestConnectionThatStartsWithOutdatedSlotsIsNeverRedirected(t *testing.T) {
	f := startFixture(t)
	f.waitForSlotOwners(f.newRedisClient(), 0, 1, 2)
	client := f.dialWithKeys("ioredis", append([]string{"foo"}, listOwnedKeys()...))
	client.sendInput("EXISTS foo\n")
	reply, err := client.reader.ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, ":0\r\n", reply, "the node forwards the command, and sends no MOVED")
}
