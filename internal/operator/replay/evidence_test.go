package replay

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
)

func TestCollectionThatASecondLossHasEmptiedReplacesNoWriteOfTheFirst(t *testing.T) {
	for second, expected := range map[string]string{
		"HDEL k other":         "applied undecidable => a",
		"HSET k b x, HDEL k b": "applied undecidable => a",
		"HSET k b x, DEL k":    "applied applied => ",
		"HDEL k other, DEL k":  "applied applied => ",
	} {
		p := newTestPartition(t)
		p.loseWrites("HSET k a x", false)
		p.loseWrites(second, true)
		require.Equal(t, expected, p.replayItems(Options{})+" => "+p.runCommands("HKEYS k"), second)
		p.cluster.Close()
	}
}

func TestReplayOfAnEarlierApprovalBlocksNoWriteOfALaterOne(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	p.runScript("SET deleted kept, SET assigned kept")
	p.loseWrites("DEL deleted, SET assigned older", false)
	p.loseWrites("SET deleted newest, SET assigned newest", false)
	items := p.items
	items[1].Node, p.approvals[1].WriteSet = "n1", []string{"n1"}
	for index := range items {
		p.items = items[index : index+1]
		require.Equal(t, "applied applied", p.replayItems(Options{}))
	}
	require.Equal(t, "newest newest", p.runCommands("GET deleted; GET assigned"))
}

func TestCheckpointTakesNoRewrittenItemForAPush(t *testing.T) {
	for _, test := range []struct{ lost, later, expected string }{
		{"LSET k -1 x", "LSET k -1 y", "undecidable => a y"},
		{"LSET k -1 x", "RPOP k", "undecidable => a"},
		{"LSET k -1 x", "RPOP k, RPUSH k y", "undecidable => a y"},
		{"LPOP k; LPUSH k x", "LTRIM k 1 -1", "undecidable => b"},
		{"LINSERT k AFTER a x", "LINSERT k AFTER a x", "undecidable => a x b"},
		{"LSET k 0 x; LSET k 1 y", "", "undecidable => a b"},
		{"RPUSH k x", "RPUSH k y", "applied => a b y x"},
		{"RPUSH k x", "LPOP k", "applied => b x"},
	} {
		p := newTestPartition(t)
		p.runScript("RPUSH k a b")
		p.loseWrites(test.lost, true)
		p.runScript(test.later)
		require.Equal(t, test.expected, p.replayItems(Options{})+" => "+p.runCommands("LRANGE k 0 -1;"), "%+v", test)
		p.cluster.Close()
	}
}

// Each later write precedes the approval, so it has left no inheritance, and no record if it has changed nothing.
func TestReplayOfAContradictionUndoesNoWriteWithoutARecord(t *testing.T) {
	for _, test := range []struct{ kept, lost, later, expected string }{
		{"SADD k a b", "SREM k a", "SADD k a", "undecidable"},
		{"SADD k a", "DEL k", "SADD k a", "undecidable"},
		{"SADD k a", "SADD k b", "SREM k b", "undecidable"},
		{"HSET k a x", "HSET k b x", "HDEL k b", "undecidable"},
		{"", "HSET k b x", "HDEL k b", "undecidable"},
		{"ZADD k 1 a", "ZADD k 2 a", "ZADD k 1 a", "undecidable"},
		{"SET k x", "PEXPIREAT k 5000", "PERSIST k", "undecidable"},
		{"RPUSH k x", "PEXPIREAT k 5000", "PERSIST k", "undecidable"},
		{"RPUSH k x", "PEXPIREAT k 5000", "RPUSH k y", "undecidable"},
		{"HSET k a x b x", "HSET k a y; HDEL k b; RPUSH l x", "", "applied"},
		{"SET k x", "DEL k", "", "applied"},
		{"", "SET k x PXAT 5000", "", "applied"},
	} {
		for _, isFlushed := range []bool{false, true} {
			p := newTestPartition(t)
			p.runScript(test.kept)
			loss := p.loseWrites(test.lost, isFlushed)
			p.lossMark = 0
			p.runScript(test.later)
			p.lossMark, loss.LastBallot, loss.BestCopy.Decree = 1, lastBallot, p.lastDecree
			require.Equal(t, test.expected, p.replayItems(Options{DryRun: true}), "%+v", test)
			require.Equal(t, test.expected, p.replayItems(Options{}), "%+v", test)
			p.cluster.Close()
		}
	}
}

// A merge has erased the deletes from the checkpoint, and the later writes have no inheritance.
func TestErasedDeleteOfAContradictionIsListedAfterALaterWrite(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	p.runScript("SET s old, SADD m a, ZADD z 1 a 2 b")
	loss := p.loseWrites("DEL s, DEL m, ZREM z a", true)
	p.items[0].ErasedBelow = p.items[0].CheckpointDecree + 1
	p.pages["0t"].Writes = slices.DeleteFunc(p.pages["0t"].Writes, func(write api.QuarantinedWrite) bool {
		return write.Operation == api.OperationDelete || write.Operation == api.OperationElementDelete
	})
	p.lossMark = 0
	p.runScript("APPEND s x, SADD m b, ZINCRBY z 1 a")
	p.keys = map[string]version{"s": {value: "listed"}, "m": {value: "listed"}} // The result of a scan.
	p.lossMark, loss.LastBallot, loss.BestCopy.Decree = 1, lastBallot, p.lastDecree
	require.Equal(t, "undecidable undecidable undecidable", p.replayItems(Options{}))
}

// The first replay withholds the addition, whose key has expired, and applies the assignment that had undone it.
func TestRepeatedReplayAddsNothingToALaterLostAssignment(t *testing.T) {
	for _, addition := range []string{"INCR k", "APPEND k 1"} {
		p := newTestPartition(t)
		p.runScript("SET k 100 PXAT 2000")
		p.loseWrites(addition+"; PERSIST k, SET k 5", false)
		p.env.CommittedTime = 3000
		require.Equal(t, "undecidable applied", p.replayItems(Options{}))
		require.Equal(t, "undecidable already_present => 5 -1", p.replayItems(Options{})+" => "+p.runCommands(stringQuery))
		p.cluster.Close()
	}
}

// The disk of n0 has lost a synced write, and returns first.
func TestReplayFromOneMemberOfAWriteSetBlocksNoWriteOfTheOther(t *testing.T) {
	p := newTestPartition(t)
	defer p.cluster.Close()
	p.runScript("SET k kept")
	p.loseWrites("DEL k, SET k newest", false)
	p.approvals[0].WriteSet = []string{"n0", "n1"}
	complete, page := p.items[0], p.pages["0e"]
	p.items[0].LastDecree, p.pages["0e"] = complete.LastDecree-1, &api.QuarantinePage{Writes: page.Writes[:1]}
	require.Equal(t, "applied", p.replayItems(Options{}))
	complete.Node = "n1"
	p.items[0], p.pages["0e"] = complete, page
	require.Equal(t, "superseded applied => newest -1", p.replayItems(Options{})+" => "+p.runCommands(stringQuery))
}

// The client's write is skipped because of what the first replay has written.
func TestSkippedWriteBetweenTwoReplaysIsKept(t *testing.T) {
	for _, test := range []struct{ first, second, later string }{
		{"ZADD k 9 m 1 n", "ZREM k m", "ZADD k GT 5 m"},
		{"ZADD k 9 m 1 n; ZREM k m", "ZADD k 1 m", "ZADD k XX 5 m"},
		{"HSET k f a g a", "HDEL k f", "HSETNX k f b"},
		{"SET k a;", "DEL k", "SETNX k b"},
		{"RPUSH k a; PEXPIREAT k 9000", "PEXPIREAT k 5000", "PEXPIREAT k 7000 GT"},
	} {
		p := newTestPartition(t)
		p.loseWrites(test.first+","+test.second, false)
		page := p.pages["0e"]
		p.pages["0e"] = &api.QuarantinePage{Writes: page.Writes[:1]}
		require.Equal(t, "applied", p.replayItems(Options{}))
		p.runScript(test.later)
		p.pages["0e"] = page
		require.Equal(t, "already_present undecidable", p.replayItems(Options{}), "%+v", test)
		p.cluster.Close()
	}
}

// The expiry passes between the later writes and the further ones.
func TestLostDeleteIsListedAfterAFurtherWriteOfItsExpiredKey(t *testing.T) {
	for _, test := range []struct {
		later, further string
		isListed       bool
	}{
		{"HSET k later x", "HDEL k other", true},
		{"HSET k later x", "HSET k other x", true},
		{"HSET k later x", "HSET k other x; PEXPIREAT k 9000", true},
		{"HSET k later x", "HSET k other x, PEXPIREAT k 9000", true},
		{"HSET k later x", "HDEL k other; HSET k other x", true},
		{"HSET k later x", "HSET k other x, HDEL k other, HDEL k other, HSET k a y", true},
		{"HSET k later x", "HSET k other x, DEL k", false},
		{"HSET k later x", "HSET k other x, SET k x", false},
		{"", "HSET k other x, PEXPIREAT k 9000", false},
		{"HSET k later x, PEXPIREAT k 2500, HSET k later y", "HSET k other x", false},
	} {
		lostWrites := []string{"DEL k", "DEL k;"}
		if test.isListed { // The removal of a field needs a review whenever its hash has been replaced.
			lostWrites = append(lostWrites, "HDEL k a")
		}
		for _, lost := range lostWrites {
			for _, isFlushed := range []bool{false, true} {
				p := newTestPartition(t)
				p.runScript("HSET k a x; PEXPIREAT k 2000")
				p.loseWrites(lost, isFlushed)
				p.runScript(test.later)
				if p.env.CommittedTime = 3000; isFlushed {
					p.flushLog()
				}
				p.runScript(test.further)
				outcomes := p.replayItems(Options{})
				require.Equal(t, test.isListed, outcomes == string(OutcomeUndecidable), "%+v %s %v: %s", test, lost, isFlushed, outcomes)
				p.cluster.Close()
			}
		}
	}
}

// The kept expiry passes before the later writes.
func TestLostExtensionOfAStringThatHasExpiredAndBeenExtendedAgain(t *testing.T) {
	for _, test := range []struct{ kept, lost, later, expected string }{
		{"SET k old PXAT 2000", "PERSIST k;", "APPEND k x", "undecidable => x -1"},
		{"SET k 5 PXAT 2000", "PEXPIREAT k 8000;", "INCR k; PEXPIREAT k 9000, INCR k", "undecidable => 2 9000"},
		{"SET k 5 PXAT 2000", "PEXPIREAT k 2500;", "INCR k; PEXPIREAT k 9000", "changed_since => 1 9000"},
		{"SET k 5 PXAT 2000", "PERSIST k;", "INCR k, SET k 7", "changed_since => 7 -1"},
		{"SET k 5 PXAT 5000", "PERSIST k;", "INCR k", "applied => 6 -1"},
		{"", "INCR k, PEXPIREAT k 8000;", "INCR k", "applied applied => 2 8000"},
	} {
		p := newTestPartition(t)
		p.runScript(test.kept)
		p.loseWrites(test.lost, false)
		p.env.CommittedTime = 3000
		p.runScript(test.later)
		require.Equal(t, test.expected, p.replayItems(Options{})+" => "+p.runCommands(stringQuery), "%+v", test)
		p.cluster.Close()
	}
}
