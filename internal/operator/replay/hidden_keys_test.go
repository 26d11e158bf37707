package replay

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// hideKey puts the records of key in the first item's checkpoint into a lost block.
func (p *testPartition) hideKey(key string) {
	page := p.pages["0t"]
	page.Omitted = []api.KeyRange{{Start: api.Text(key), End: api.Text(key)}}
	page.Writes = slices.DeleteFunc(page.Writes, func(write api.QuarantinedWrite) bool { return string(write.Key) == key })
}

// Each first outcome is that of the block.
func TestTransactionWithAKeyInTheOnlyCopyOfALostBlock(t *testing.T) {
	const query = "EXISTS p:1; EXISTS p:1:events; EXISTS p:2; EXISTS p:2:events; EXISTS kept"
	for name, test := range map[string]struct{ lost, hidden, expected, expectedWithFlag string }{
		"strings":           {"MSET p:1 x p:2 x", "p:2", "damaged damaged => 0 0 0 0 1", "damaged applied => 1 0 0 0 1"},
		"plain expiry":      {"MSET p:1 x p:2 x, PEXPIREAT p:1 9000", "p:2", "damaged damaged => 0 0 0 0 1", "damaged applied => 1 0 0 0 1"},
		"extended string":   {"MSET p:1 x p:2 x, GETEX p:1 PXAT 9000, APPEND p:1 y", "p:2", "damaged damaged => 0 0 0 0 1", "damaged applied => 1 0 0 0 1"},
		"incremented field": {"HINCRBY p:1 n 1; SET p:2 x, HINCRBY p:1 n 1", "p:2", "damaged damaged => 0 0 0 0 1", "damaged applied => 1 0 0 0 1"},
		"assigned again":    {"MSET p:1 x p:2 x, SET p:1 y; APPEND p:1 z", "p:2", "damaged applied => 1 0 0 0 1", "damaged already_present => 1 0 0 0 1"},
		"delete":            {"DEL kept; SET p:1 x", "p:1", "damaged damaged => 0 0 0 0 1", "damaged applied => 0 0 0 0 0"},
		"earlier item":      {"RPUSH p:1:events a; HSET p:1 f a, RPUSH p:1:events b", "p:1", "damaged damaged damaged => 0 0 0 0 1", "damaged applied applied => 0 1 0 0 1"},
		"only the ID":       {"a: EXISTS p:1; SET p:2 x", "p:2", "damaged damaged => 0 0 0 0 1", "damaged applied => 0 0 0 0 1"},
		"hidden ID":         {"a: EXISTS p:1; SET p:2 x", "p:1", "damaged damaged => 0 0 0 0 1", "damaged applied => 0 0 1 0 1"},
		"single keys":       {"SET p:1 x, a: RPUSH p:1:events a, SET p:2 x", "p:2", "damaged applied applied => 1 1 0 0 1", "damaged already_present already_present => 1 1 0 0 1"},
		"another parcel's":  {"RPUSH p:1:events a; HSET p:1 f a, RPUSH p:2:events a; HSET p:2 f a", "p:2:events", "damaged applied damaged => 1 1 0 0 1", "damaged already_present applied => 1 1 1 0 1"},
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestPartition(t)
			defer p.cluster.Close()
			p.runScript("SET kept x")
			p.loseWrites(test.lost, true)
			p.hideKey(test.hidden)
			require.Equal(t, test.expected, p.replayItems(Options{})+" => "+p.runCommands(query))
			require.Equal(t, test.expectedWithFlag, p.replayItems(Options{AppliesPartialTransactions: true})+" => "+p.runCommands(query))
		})
	}
}

func TestExpiryInALogAppliesNoPartOfAWithheldTransaction(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	logged := newTestPartition(t)
	defer logged.cluster.Close()
	logged.runScript("MSET p:1 x p:2 x, PEXPIREAT p:1 9000")
	p.loseWrites("MSET p:1 x p:2 x", true)
	p.hideKey("p:2")
	p.pages["0e"].Writes, p.items[0].EntryCount, p.items[0].LastDecree, p.items[0].Committed = p.describeWrites(logged.entries[1:]), 1, 2, 2
	require.Equal(t, "damaged damaged damaged => 0", p.replayItems(Options{})+" => "+p.runCommands("EXISTS p:1"))
}

func TestWithheldTransactionIsAppliedWholeOnceAnotherItemShowsTheBlock(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	p.loseWrites("a: RPUSH p:events a; HSET p f a, MSET p:a x p x2", true)
	intact := *p.pages["0t"]
	intact.Writes = slices.Clone(intact.Writes)
	p.hideKey("p")
	require.Equal(t, "damaged damaged damaged", p.replayItems(Options{}))
	p.items = append(p.items, p.items[0])
	p.items[1].Name, p.pages["1t"], p.pages["1e"] = "1", &intact, p.pages["0e"]
	require.Equal(t, "applied applied => 1 x x2", p.replayItems(Options{})+" => "+p.runCommands("LLEN p:events; GET p:a; GET p"))
}
