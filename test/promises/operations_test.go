package promises

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runDamagedEntry damages one value in every log, and approves the command of its row in "salvor diagnose --csv". The checker
// then requires every other write.
func runDamagedEntry(c *cluster) {
	keys := c.addUniqueKeys(1)
	id := c.record.getPartition(keys[0])
	c.requireSuccess("PUT", keys, c.nodes...)
	resumeWrites := c.suspendWrites(id) // Damage covers a whole group commit.
	var writes []operation
	c.waitUntil("the second write succeeds", func() (bool, any) {
		writes = c.executeOnKeys(c.chooseNode(), "PUT", keys)
		return len(writes) == 1 && writes[0].Receipt != nil, writes
	})
	resumeWrites()
	c.requireSuccess("PUT", c.getKeys(id), c.nodes...)
	c.waitUntilHealthy()
	c.runLocal("stop nodes")
	c.waitUntilDown(c.nodes...)
	segments, err := filepath.Glob(c.getDataPath("n*", "log", "*"))
	require.NoError(c.t, err)
	for _, path := range segments {
		c.damageText(path, encodeValue(keys[0], writes[0].Value))
	}
	c.runLocal("start nodes")
	c.waitUntil("three copies have answered", func() (bool, any) {
		c.runCommand(nil, "recover")
		diagnosis := c.getDiagnosis(id)
		return len(diagnosis.Survivors) >= 3, diagnosis
	})
	loss, decree := *c.getDiagnosis(id).Loss, writes[0].Receipt.Decree
	assert.Equal(c.t, []decreeRange{{decree, decree}}, loss.DamagedDecrees)
	assert.Equal(c.t, keys, loss.Keys)

	output, _ := c.newPlainCommand("diagnose", "--csv").Output() // The exit code is 3.
	rows, err := csv.NewReader(strings.NewReader(string(output))).ReadAll()
	require.NoError(c.t, err)
	command := fmt.Sprintf("salvor recover --partition %d --accept-loss %s", id, loss.Token)
	assert.True(c.t, slices.ContainsFunc(rows, func(row []string) bool {
		return slices.Contains(row, command) && slices.Contains(row, "loses known keys")
	}), "expected a row with %q in %s", command, output)
	require.Zero(c.t, c.approveLoss(id, loss), "exit code of the approval")
}

// damageText changes one byte of text in the file at path, if it is there.
func (c *cluster) damageText(path, text string) {
	content := c.readFile(path)
	if damaged := strings.ReplaceAll(content, text, "?"+text[1:]); damaged != content {
		require.NoError(c.t, os.WriteFile(path, []byte(damaged), 0o600))
		c.logStep("damaged %q in %s", text, path)
	}
}

// runDeletesOnFullCluster fills every disk with live keys. Deleting them must work, and must make room for writes.
func runDeletesOnFullCluster(c *cluster) {
	c.runLocal("limit --disk-free 40MB nodes")
	var keys []string
	c.waitUntil("a write is refused for a full disk", func() (bool, any) {
		for range 500 {
			keys = append(keys, fmt.Sprint(bulkKeyPrefix, len(keys)))
		}
		return slices.ContainsFunc(c.executeOnKeys(c.chooseNode(), "PUT", keys[len(keys)-500:]), func(op operation) bool {
			return getErrorPrefix(op.Error) == "READONLY" && strings.Contains(op.Error, "is full")
		}), len(keys)
	})
	for batch := range slices.Chunk(keys, 500) {
		c.requireSuccess("DEL", batch, c.nodes...)
	}
	c.uniqueKeys = keys
}

// runSlotsFollowFailures requires that each node advertises every slot once, and only on nodes that are up.
func runSlotsFollowFailures(c *cluster) {
	const slotCount = 16384
	for _, fault := range []string{"kill", "power-cut --torn", "isolate"} {
		failed := c.chooseTargets("n", nodeCount, 1+c.random.IntN(2))
		liveNodes := c.getOtherNodes(strings.Fields(failed)...)
		c.runLocal(fault, failed)
		for _, node := range liveNodes {
			c.waitUntil(node+" has every slot on a live node", func() (bool, any) {
				socket, err := dialNode(c.addresses[node])
				require.NoError(c.t, err)
				defer socket.Close()
				require.NoError(c.t, socket.sendCommands(replyTimeout, []string{"CLUSTER", "SLOTS"}))
				result, err := socket.readReply()
				liveSlots := map[int]bool{}
				for _, slots := range result.Elements {
					first, _ := strconv.Atoi(slots.Elements[0].Text) // A malformed number leaves slots uncovered.
					last, _ := strconv.Atoi(slots.Elements[1].Text)
					address := slots.Elements[2].Elements[0].Text + ":" + slots.Elements[2].Elements[1].Text
					if !slices.ContainsFunc(liveNodes, func(live string) bool { return c.addresses[live] == address }) {
						return false, slots
					}
					for slot := first; slot <= last; slot++ {
						require.False(c.t, liveSlots[slot], "%s advertises slot %d twice", node, slot)
						liveSlots[slot] = true
					}
				}
				return len(liveSlots) == slotCount, err
			})
		}
		c.restoreService()
	}
}

// runRevocation revokes an operator in a second cluster with credentials, while one member is down. No later leader may accept it.
func runRevocation(source *cluster) {
	c, stopCluster := source.startSecondCluster("--tls")
	defer stopCluster()
	c.requireExitCode(0, nil, "issue", "operator", "ada")
	command := []string{"partitions", "--credential", filepath.Join(c.directory, "cluster-credentials", "ada.pem")}
	c.requireExitCode(0, nil, command...)
	c.runLocal("kill", c.chooseTargets("m", 3, 1))
	c.requireExitCode(0, nil, "revoke", "ada")
	for _, step := range []string{"add", "switch", "retire"} {
		c.runLocal("power-cut --torn all")
		c.runLocal("start all")
		c.waitUntilHealthy()
		c.waitUntil("authority "+step+" succeeds", func() (bool, any) { return c.tryCommand("authority", step) })
		c.runLocal("kill", c.getStatus().Leader)
		c.waitUntilHealthy()
		c.requireExitCode(1, nil, command...)
	}
}
