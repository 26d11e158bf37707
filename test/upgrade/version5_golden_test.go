package upgrade

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"
)

// collectionsDirectory has the default settings of cluster version 5, and an archive.
var collectionsDirectory = goldenDirectory{
	name: "collections", flags: "--nodes 6", generate: generateCollections, hasSlotHash: true,
	requiredFiles: []string{tableFiles, heldLogFiles, objectStoreDirectory + "/*"},
}

const (
	collectionTagCount = 40
	// distantExpiry is a Unix time in milliseconds that no run of the tests reaches.
	distantExpiry  = 4_000_000_000_000
	wrongTypeReply = "-WRONGTYPE"
)

// generateCollections leaves each type, with expiries and removed elements, in tables and in transactions that only the logs hold.
func generateCollections(g *generator) {
	g.CommandReplies = replies{}
	g.archiveWrites(func() {
		g.runTransactions("HSET TAGhash kept 1 removed 2", "RPUSH TAGlist removed kept", "SADD TAGset kept removed", "ZADD TAGzset 1 kept 2 removed",
			fmt.Sprint("SET TAGcounter 40 PXAT ", distantExpiry), "SADD TAGdeleted member")
		generateTables(g)
		g.runTransactions("HDEL TAGhash removed", "HSET TAGhash logged 3", "LPOP TAGlist", "RPUSH TAGlist logged", "SREM TAGset removed",
			"SADD TAGset logged", "ZREM TAGzset removed", "ZADD TAGzset 3 logged", "INCRBY TAGcounter 2", "DEL TAGdeleted",
			fmt.Sprint("PEXPIREAT TAGhash ", distantExpiry))
	})
	for index := range collectionTagCount {
		tag := formatTag(index)
		for _, name := range []string{"hash", "list", "set", "zset"} {
			g.Replies[tag+name] = wrongTypeReply
		}
		g.Replies[tag+"counter"], g.Replies[tag+"deleted"] = "42", absentReply
		for command, reply := range (replies{
			"HMGET TAGhash kept removed logged": "[1 <nil> 3]", "LRANGE TAGlist 0 -1": "[kept logged]",
			"SMISMEMBER TAGset kept removed logged": "[1 0 1]", "ZRANGE TAGzset 0 -1": "[kept logged]", "ZSCORE TAGzset logged": "3",
			"PEXPIRETIME TAGhash": fmt.Sprint(distantExpiry), "PEXPIRETIME TAGcounter": fmt.Sprint(distantExpiry),
		}) {
			g.CommandReplies[strings.ReplaceAll(command, "TAG", tag)] = reply
		}
	}
}

func formatTag(index int) string { return fmt.Sprintf("{shipment:%d}", index) }

func splitCommand(command string) (words []any) {
	for word := range strings.FieldsSeq(command) {
		words = append(words, word)
	}
	return words
}

// runTransactions runs commands as one transaction for each hash tag, which replaces TAG.
func (g *generator) runTransactions(commands ...string) {
	client := g.openClient()
	defer client.Close()
	for index := range collectionTagCount {
		transaction := client.TxPipeline()
		for _, command := range commands {
			transaction.Do(g.t.Context(), splitCommand(strings.ReplaceAll(command, "TAG", formatTag(index)))...)
		}
		_, err := transaction.Exec(g.t.Context())
		require.NoError(g.t, err)
	}
}
