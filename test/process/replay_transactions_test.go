package process

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/replay"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// replayCase has the transactions of one hash tag, whose keys begin with "@". Commands are separated by ";", and "ID:" starts a
// transaction that has an idempotency ID.
type replayCase struct {
	kept, lost, later []string
	// afterReplay precedes query.
	afterReplay []string
	query       string
	// fromLog is the outcomes of the lost writes, "=>" and the replies to query. fromCheckpoint is the same unless it is set.
	fromLog, fromCheckpoint string
}

func formatScan(event string) string {
	return fmt.Sprintf("%[1]s: RPUSH @events %[1]s; HSET @parcel status %[1]s", event)
}

const parcelQuery = "LRANGE @events 0 -1; HGET @parcel status"

var replayCases = map[string]replayCase{
	"unchanged": {
		kept: []string{formatScan("a")}, lost: []string{formatScan("b"), formatScan("c")}, query: parcelQuery,
		fromLog: "applied applied => [a b c] c",
	},
	"scanned again": {
		kept: []string{formatScan("a")}, lost: []string{formatScan("b"), formatScan("c")}, later: []string{formatScan("d")}, query: parcelQuery,
		fromLog: "merged merged => [a d b c] d", fromCheckpoint: "applied merged => [a d b c] d",
	},
	"created again": {
		lost: []string{formatScan("a")}, later: []string{formatScan("b")}, query: parcelQuery, fromLog: "merged => [b a] b",
	},
	"other field written": {
		lost: []string{formatScan("a"), formatScan("b")}, later: []string{"HSET @parcel owner x"}, query: parcelQuery + "; HGET @parcel owner",
		fromLog: "applied applied => [a b] b x",
	},
	"resent before": {
		lost: []string{formatScan("a"), formatScan("b")}, later: []string{formatScan("a")}, query: parcelQuery,
		fromLog: "already_present applied => [a b] b",
	},
	"resent after": {
		lost: []string{formatScan("a"), formatScan("b")}, afterReplay: []string{formatScan("a"), formatScan("b")}, query: parcelQuery,
		fromLog: "applied applied => [a b] b",
	},
	"string assigned by a resend": {
		lost: []string{"a: SET @s a; RPUSH @l a", "b: SET @s b; RPUSH @l b"}, later: []string{"a: SET @s a; RPUSH @l a"}, query: "GET @s; LRANGE @l 0 -1",
		fromLog: "already_present undecidable => a [a]",
	},
	"other key assigned by a resend": {
		lost: []string{"a: RPUSH @l a; SET @s a", "b: RPUSH @l b; SET @s b"}, later: []string{"a: RPUSH @l a; SET @s a"}, query: "GET @s; LRANGE @l 0 -1",
		fromLog: "already_present undecidable => a [a]",
	},
	"deleted after a merged append": {
		lost: []string{"RPUSH @l a", "DEL @l"}, later: []string{"RPUSH @l b"}, query: "LRANGE @l 0 -1",
		fromLog: "applied undecidable => [b a]", fromCheckpoint: "changed_since => [b]",
	},
	"last member removed": {
		kept: []string{"SADD @s a"}, lost: []string{"SREM @s a"}, later: []string{"SADD @s b"}, query: "SMISMEMBER @s a b",
		fromLog: "applied => [0 1]", fromCheckpoint: "undecidable => [1 1]",
	},
	"deleted collection extended since": {
		kept: []string{"RPUSH @l a"}, lost: []string{"DEL @l; RPUSH @done a"}, later: []string{"RPUSH @l b"}, query: "LRANGE @l 0 -1; LLEN @done",
		fromLog: "undecidable => [a b] 0",
	},
	"emptied after a resent write": {
		lost: []string{"a: HSET @h hold x", "b: HDEL @h hold", "c: HSET @h depot y"}, later: []string{"a: HSET @h hold x"}, query: "HGETALL @h",
		fromLog: "already_present applied undecidable => []", fromCheckpoint: "already_present undecidable undecidable => [hold x]",
	},
	"resend without a shared key": {
		lost: []string{"a: RPUSH @l a; SET @s a", "SET @s b"}, later: []string{"a: RPUSH @l a; SET @s a"}, query: "GET @s",
		fromLog: "already_present undecidable => a",
	},
	"field assigned by a resend without a shared key": {
		lost: []string{"a: RPUSH @l a; HSET @h f a", "RPUSH @m b; HSET @h f b"}, kept: []string{"HSET @h f x"},
		later: []string{"a: RPUSH @l a; HSET @h f a"}, query: "HGET @h f; LLEN @m",
		fromLog: "already_present applied => b 1", fromCheckpoint: "already_present undecidable => a 0",
	},
	"key deleted by a resend without a shared key": {
		kept: []string{"SET @s x"}, lost: []string{"a: RPUSH @l a; DEL @s", "SET @s b"}, later: []string{"a: RPUSH @l a; DEL @s"}, query: "EXISTS @s",
		fromLog: "already_present undecidable => 0",
	},
	"assigned after a resend": {
		lost: []string{"a: RPUSH @l a; SET @s a", "SET @s b"}, later: []string{"a: RPUSH @l a; SET @s a", "SET @s c"}, query: "GET @s",
		fromLog: "already_present changed_since => c",
	},
	"deleted after a resend between new writes": {
		lost: []string{"a: RPUSH @l a; RPUSH @m a", "DEL @m"}, later: []string{"RPUSH @m x", "a: RPUSH @l a; RPUSH @m a", "RPUSH @m y"}, query: "LRANGE @m 0 -1",
		fromLog: "already_present undecidable => [x a y]",
	},
	"appended and deleted in one transaction": {
		lost: []string{"RPUSH @l a; DEL @l; SADD @done a"}, later: []string{"RPUSH @l b"}, query: "LRANGE @l 0 -1",
		fromLog: "undecidable => [b]", fromCheckpoint: "merged => [b]",
	},
	"incremented and reset in one transaction": {
		lost: []string{"HINCRBY @h n 1; HSET @h n 0"}, later: []string{"HINCRBY @h n 10"}, query: "HGET @h n", fromLog: "undecidable => 10",
	},
	"incremented before a resent reset": {
		lost: []string{"INCR @n", "a: MSET @n 0"}, later: []string{"a: MSET @n 0"}, query: "GET @n",
		fromLog: "undecidable already_present => 0", fromCheckpoint: "already_present => 0",
	},
	"deleted between two resent writes": {
		lost:  []string{"a: SET @s a; HSET @h old a", "DEL @h", "b: HSET @h new b"},
		later: []string{"a: SET @s a; HSET @h old a", "b: HSET @h new b"}, query: "HEXISTS @h old",
		fromLog: "already_present undecidable already_present => 1", fromCheckpoint: "already_present undecidable => 1",
	},
	"ID reused": {
		lost: []string{"a: RPUSH @events a"}, later: []string{"a: RPUSH @events x"}, query: "LRANGE @events 0 -1", fromLog: "undecidable => [x]",
	},
	"without IDs": {
		kept: []string{"RPUSH @l a"}, lost: []string{"RPUSH @l b b", "LPUSH @l c d", "RPUSH @l b"}, later: []string{"RPUSH @l e"}, query: "LRANGE @l 0 -1",
		fromLog: "applied applied applied => [d c a e b b b]",
	},
	"deleted since": {
		kept: []string{formatScan("a")}, lost: []string{formatScan("b") + "; SADD @depots x"}, later: []string{"DEL @events"}, query: parcelQuery + "; SCARD @depots",
		fromLog: "undecidable => [] a 0",
	},
	"replaced since": {
		kept: []string{"RPUSH @l a"}, lost: []string{"RPUSH @l b"}, later: []string{"DEL @l", "RPUSH @l c"}, query: "LRANGE @l 0 -1", fromLog: "undecidable => [c]",
	},
	"deleted while absent": {
		lost: []string{formatScan("a"), "SET @a x"}, later: []string{"DEL @events @parcel; UNLINK @a"}, query: "EXISTS @events @parcel @a",
		fromLog: "undecidable changed_since => 0",
	},
	"created by a lost write and replaced since": {
		lost: []string{"HSET @h a x"}, later: []string{"DEL @h; HSET @h b y"}, query: "HGETALL @h", fromLog: "undecidable => [b y]",
	},
	"created by a lost write and deleted since": {
		lost: []string{"HSET @h a x"}, later: []string{"HSET @h a y", "DEL @h", "HSET @h b y"}, query: "HGETALL @h", fromLog: "undecidable => [b y]",
	},
	"members removed while absent": {
		kept: []string{"HSET @h a x; SADD @s a; ZADD @z 1 a"}, lost: []string{"HSET @h b x; SADD @s b; ZADD @z 2 b; SADD @new b"},
		later: []string{"HDEL @h b", "SREM @s b", "ZREM @z b", "SADD @new a; SREM @new b"}, query: "HKEYS @h; SMEMBERS @s; ZRANGE @z 0 -1; SMEMBERS @new",
		fromLog: "changed_since => [a] [a] [a] [a]", fromCheckpoint: "undecidable => [a] [a] [a] [a]",
	},
	"field removed from an absent key": {
		lost: []string{"HSET @h a x"}, later: []string{"HDEL @h a"}, query: "EXISTS @h", fromLog: "undecidable => 0",
	},
	"members added while present": {
		kept: []string{"SADD @s a b"}, lost: []string{"SREM @s a"}, later: []string{"SADD @s a"}, query: "SISMEMBER @s a",
		fromLog: "changed_since => 1",
	},
	"score assigned again": {
		kept: []string{"ZADD @z 1 a"}, lost: []string{"ZADD @z 2 a"}, later: []string{"ZADD @z 1 a"}, query: "ZSCORE @z a",
		fromLog: "changed_since => 1", fromCheckpoint: "undecidable => 1",
	},
	"skipped because of a lost removal": {
		kept: []string{"ZADD @z 9 a 1 b; SET @s a"}, lost: []string{"ZREM @z a", "DEL @s"}, later: []string{"ZADD @z GT 5 a", "SETNX @s b"}, query: "ZSCORE @z a; GET @s",
		fromLog: "undecidable undecidable => 9 a",
	},
	"skipped because of a lost member": {
		kept: []string{"ZADD @z 1 b"}, lost: []string{"ZADD @z 1 a", "ZADD @new 1 a"}, later: []string{"ZADD @z XX 5 a", "ZADD @new XX 5 a"}, query: "ZCARD @z; EXISTS @new",
		fromLog: "undecidable undecidable => 1 0",
	},
	"item replaced twice": {
		kept: []string{"RPUSH @l a b"}, lost: []string{"LSET @l -1 c"}, later: []string{"LSET @l -1 d"}, query: "LRANGE @l 0 -1", fromLog: "undecidable => [a d]",
	},
	"counter": {
		kept: []string{"INCR @n"}, lost: []string{"a: INCR @n", "b: INCRBY @n 10"}, afterReplay: []string{"a: INCR @n"}, query: "GET @n",
		fromLog: "applied applied => 12",
	},
	"counter incremented since": {
		kept: []string{"INCR @n"}, lost: []string{"INCRBY @n 10"}, later: []string{"INCRBY @n 100"}, query: "GET @n",
		fromLog: "applied => 111", fromCheckpoint: "undecidable => 101",
	},
	"counter in a parcel": {
		lost:  []string{"a: RPUSH @l a; HINCRBY @h n 1", "b: RPUSH @l b; HINCRBY @h n 1"},
		later: []string{"b: RPUSH @l b; HINCRBY @h n 1"}, query: "LRANGE @l 0 -1; HGET @h n",
		fromLog: "applied already_present => [b a] 2", fromCheckpoint: "undecidable undecidable => [b] 1",
	},
	"number assigned since": {
		lost: []string{"a: RPUSH @l a; HSET @h time 1700"}, later: []string{"HSET @h time 1800"}, query: "LRANGE @l 0 -1; HGET @h time", fromLog: "merged => [a] 1800",
	},
	"reset after a merged increment": {
		lost: []string{"HINCRBY @h n 1", "HSET @h n 0"}, later: []string{"HINCRBY @h n 10"}, query: "HGET @h n",
		fromLog: "applied undecidable => 11", fromCheckpoint: "undecidable => 10",
	},
	"queue": {
		kept: []string{"RPUSH @q a b"}, lost: []string{"RPUSH @q c", "LPOP @q"}, query: "LRANGE @q 0 -1",
		fromLog: "applied applied => [b c]", fromCheckpoint: "undecidable undecidable => [a b]",
	},
	"queue changed since": {
		kept: []string{"RPUSH @q a b"}, lost: []string{"LPOP @q; RPUSH @done a"}, later: []string{"LPOP @q"}, query: "LRANGE @q 0 -1; LLEN @done",
		fromLog: "undecidable => [b] 0",
	},
	"members": {
		kept: []string{"SADD @s a; ZADD @z 1 a; HSET @h a x"}, lost: []string{"SADD @s b; SREM @s a; ZADD @z 2.5 b; ZINCRBY @z 3 a; HSET @h b y; HDEL @h a"},
		query: "SMEMBERS @s; ZRANGE @z 0 -1 WITHSCORES; HGETALL @h", fromLog: "applied => [b] [b 2.5 a 4] [b y]",
	},
	"plain writes before a collection": {
		kept: []string{"SET @b x"}, lost: []string{"SET @a x", "DEL @b"}, later: []string{"RPUSH @a y", "DEL @b", "RPUSH @b y"}, query: "LRANGE @a 0 -1; LRANGE @b 0 -1",
		fromLog: "changed_since changed_since => [y] [y]",
	},
	"plain writes between transactions": {
		lost: []string{"RPUSH @l a", "DEL @l", "RPUSH @l b"}, query: "LRANGE @l 0 -1", fromLog: "applied applied applied => [b]", fromCheckpoint: "applied => [b]",
	},
	"several strings": {
		lost: []string{"MSET @a x @b x"}, later: []string{"SET @a y"}, query: "MGET @a @b", fromLog: "merged => [y x]",
	},
	"failed command": {
		kept: []string{"SET @a x"}, lost: []string{"LPUSH @a y; RPUSH @l a"}, query: "GET @a; LRANGE @l 0 -1", fromLog: "applied => x [a]",
	},
	"type changed since": {
		lost: []string{"RPUSH @l a; RPUSH @m a"}, later: []string{"SET @m x"}, query: "LLEN @l; GET @m", fromLog: "undecidable => 0 x",
	},
	"expiry that deletes": {
		kept: []string{"RPUSH @l a"}, lost: []string{"EXPIRE @l -1; RPUSH @l b"}, query: "LRANGE @l 0 -1", fromLog: "applied => [b]", fromCheckpoint: "undecidable => [a]",
	},
	"expiry removed while absent": {
		kept: []string{"SET @a x; SET @b x; RPUSH @l a"}, lost: []string{"EXPIRE @a 9000; EXPIRE @b 9000; EXPIRE @l 9000"},
		later: []string{"PERSIST @a; GETEX @b PERSIST; PERSIST @l"}, query: "TTL @a; TTL @b; TTL @l",
		fromLog: "changed_since => -1 -1 -1", fromCheckpoint: "applied => -1 -1 -1",
	},
	"expiry kept by GETEX": {
		kept: []string{"SET @a x"}, lost: []string{"SET @a y"}, later: []string{"GETEX @a"}, query: "GET @a", fromLog: "applied => y",
	},
	"counter whose last write is an expiry": {
		kept: []string{"SET @n 100"}, lost: []string{"INCRBY @n 5", "a: EXPIRE @n 9000"}, later: []string{"INCR @n"}, query: "GET @n",
		fromLog: "applied applied => 106", fromCheckpoint: "undecidable => 101",
	},
	"expiry": {
		lost: []string{"RPUSH @l a; PEXPIREAT @l 4000000000000"}, query: "LRANGE @l 0 -1; PEXPIRETIME @l", fromLog: "applied => [a] 4000000000000",
	},
}

// lossScript is a cluster of one partition, whose writes after startLosing an approval loses.
type lossScript struct {
	*cluster
	store *client.Client
}

func newLossScript(t *testing.T) lossScript {
	c := createCluster(t, local.Options{Nodes: 3, Metas: 1, Partitions: 1, Foreground: true, Settings: config.Settings{IsolationTimeout: 3 * time.Second}})
	require.NoError(t, c.Up(c.newContext()))
	store, err := client.Open(t.Context(), c.GetClusterFile(), client.WithTimeout(testTimeout))
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return lossScript{c, store}
}

// sendTransaction sends a lone SET or DEL as a plain write.
func (s lossScript) sendTransaction(tag, text string) client.TransactionResult {
	var transaction client.Transaction
	if id, rest, hasID := strings.Cut(text, ": "); hasID {
		transaction.IdempotencyID, text = id, rest
	}
	for line := range strings.SplitSeq(text, ";") {
		var command client.Command
		for word := range strings.FieldsSeq(line) {
			command = append(command, strings.Replace(word, "@", "{"+tag+"}", 1))
		}
		transaction.Commands = append(transaction.Commands, command)
	}
	if first := transaction.Commands[0]; len(transaction.Commands) == 1 && (first[0] == "SET" || first[0] == "DEL") {
		request := client.Request{Operation: client.OperationDelete, Key: fmt.Append(nil, first[1])}
		if first[0] == "SET" {
			request.Operation, request.Value = client.OperationSet, fmt.Append(nil, first[2])
		}
		s.executeRequest(s.store, request)
		return client.TransactionResult{}
	}
	result := s.store.Transact(s.t.Context(), transaction)
	require.NoError(s.t, result.Err, text)
	return result
}

// runTransaction returns the replies of sendTransaction.
func (s lossScript) runTransaction(tag, text string) string {
	var replies []string
	for _, reply := range s.sendTransaction(tag, text).Replies {
		if reply.Elements != nil {
			replies = append(replies, fmt.Sprint(reply.ListStrings()))
		} else {
			replies = append(replies, reply.String())
		}
	}
	return strings.Join(replies, " ")
}

// approveLoss loses the writes since n2 was killed. Its further writes tell the disks that those are committed.
func (s lossScript) approveLoss() {
	for range 3 {
		s.runTransaction("last", "SET @key x")
	}
	require.NoError(s.t, s.CutPower(fault.PowerCut{}, "n0", "n1"))
	require.NoError(s.t, s.Start("n2"))
	diagnosis := waitForCommand(s.cluster, 3, func(diagnosis *api.Diagnosis) bool {
		return len(diagnosis.Partitions) == 1 && len(diagnosis.Partitions[0].Survivors) == 1 && diagnosis.IsComplete()
	}, "diagnose")
	s.runCommand(new(any), "recover", "--partition", "0", "--accept-loss", diagnosis.Partitions[0].Loss.Token)
	require.NoError(s.t, s.Start("n0", "n1"))
	s.waitForStatus(func(status *api.Status) bool { return status.Partitions.Healthy == 1 })
	waitForCommand(s.cluster, 0, func(list *api.QuarantineList) bool {
		return slices.ContainsFunc(list.Items, func(item api.QuarantineItem) bool { return item.Node != list.Items[0].Node })
	}, "quarantine", "list")
}

// killStaleCopy returns once n2 has the earlier writes, and is down.
func (s lossScript) killStaleCopy() {
	s.waitForStatus(func(status *api.Status) bool { return status.Partitions.Healthy == 1 })
	s.runTransaction("last", "SET @key x")
	require.NoError(s.t, s.Kill("n2"))
}

// runReplay returns the outcomes of each hash tag in decree order.
func (s lossScript) runReplay(arguments ...string) map[string]string {
	var document struct{ Writes []replay.Result }
	s.runCommand(&document, append([]string{"quarantine", "replay", "--all"}, arguments...)...)
	slices.SortStableFunc(document.Writes, func(a, b replay.Result) int { return int(a.Decree) - int(b.Decree) })
	outcomes := map[string]string{}
	for _, write := range document.Writes {
		require.False(s.t, write.Outcome.NeedsReview() && write.Reason == "", "%+v", write)
		tag, _, _ := strings.Cut(strings.TrimPrefix(string(write.Key), "{"), "}")
		if write.Outcome != replay.OutcomeSuperseded {
			outcomes[tag] += string(write.Outcome) + " "
		}
	}
	return outcomes
}

func TestLostTransactionsAreReplayedOnceOrListed(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"log", "checkpoint"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			s := newLossScript(t)
			runPhase := func(selectTexts func(replayCase) []string) {
				for tag, current := range replayCases {
					for _, text := range selectTexts(current) {
						s.runTransaction(tag, text)
					}
				}
			}
			runPhase(func(current replayCase) []string { return current.kept })
			s.killStaleCopy()
			runPhase(func(current replayCase) []string { return current.lost })
			if source == "checkpoint" {
				waitForCommand[api.TaskState](s.cluster, 0, nil, "checkpoint")
			}
			s.approveLoss()
			runPhase(func(current replayCase) []string { return current.later })
			waitForCommand[api.TaskState](s.cluster, 0, nil, "checkpoint")

			exported, _ := exec.CommandContext(s.newContext(), os.Args[0], "quarantine", "export", "--cluster", s.GetClusterFile()).Output()
			require.Contains(t, string(exported), map[string]string{
				"log": `"commands":[["RPUSH","{unchanged}events","b"],`, "checkpoint": `"operation":"element","key":"{unchanged}events","value":"b"`,
			}[source])
			s.runReplay("--dry-run")
			outcomes := s.runReplay()
			waitForCommand[api.TaskState](s.cluster, 0, nil, "checkpoint")
			for tag, repeated := range s.runReplay() {
				require.NotRegexp(t, "applied|merged", repeated, tag)
			}
			resend := func(event string) client.Receipt {
				result := s.sendTransaction("unchanged", formatScan(event))
				require.True(t, result.IsDuplicate)
				return result.Receipt
			}
			require.Equal(t, source == "checkpoint", resend("b") == resend("c"), "only the last scan in a checkpoint has its status, so both need one entry")
			first, second := s.sendTransaction("counter", "a: INCR @n"), s.sendTransaction("counter", "b: INCRBY @n 10")
			require.Equal(t, source == "checkpoint", first.Receipt == second.Receipt, "an ID that is stored without the sum would void its resend")
			runPhase(func(current replayCase) []string { return current.afterReplay })
			expected, actual := map[string]string{}, map[string]string{}
			for tag, current := range replayCases {
				if expected[tag] = current.fromLog; source == "checkpoint" && current.fromCheckpoint != "" {
					expected[tag] = current.fromCheckpoint
				}
				actual[tag] = outcomes[tag] + "=> " + s.runTransaction(tag, current.query)
			}
			require.Equal(t, expected, actual)
			require.Equal(t, 1, s.runCommand(new(any), "quarantine", "purge"), "the listed transactions need their items")
		})
	}
}

// expireKeys advances the clocks by two hours, and confirms that until keys have expired. A read of them is refused until the confirmation.
func (s lossScript) expireKeys(tag, keys string) {
	require.NoError(s.t, s.ShiftClock(2*time.Hour, "all"))
	ctx, cancel := context.WithCancel(s.t.Context())
	var confirmations sync.WaitGroup
	defer confirmations.Wait()
	defer cancel()
	confirmations.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			present := time.Now().Add(2 * time.Hour).Format(time.RFC3339)
			// It changes nothing until the leader has seen the jump.
			_ = exec.CommandContext(ctx, os.Args[0], "clock", "confirm", "--time", present, "--cluster", s.GetClusterFile()).Run()
		}
	})
	require.Eventually(s.t, func() bool {
		command := client.Command{"EXISTS"}
		for key := range strings.FieldsSeq(keys) {
			command = append(command, strings.Replace(key, "@", "{"+tag+"}", 1))
		}
		result := s.store.Transact(ctx, client.Transaction{Commands: []client.Command{command}})
		return result.Err == nil && result.Replies[0].String() == "0"
	}, testTimeout, 50*time.Millisecond)
}

// The lost write has extended the expiry, so the kept value, which its increment needs, has expired since.
func TestIncrementOfAnExpiredCounterIsListed(t *testing.T) {
	t.Parallel()
	s := newLossScript(t)
	expiresAt := time.Now().Add(time.Hour).UnixMilli()
	s.runTransaction("n", fmt.Sprintf("INCRBY @n 100; PEXPIREAT @n %d", expiresAt))
	s.killStaleCopy()
	s.runTransaction("n", "INCR @n; PERSIST @n")
	s.approveLoss()
	s.expireKeys("n", "@n")
	require.Equal(t, "undecidable 0", s.runReplay()["n"]+s.runTransaction("n", "EXISTS @n"))
}

func TestRepeatedReplayKeepsAWithheldIncrementListed(t *testing.T) {
	t.Parallel()
	s := newLossScript(t)
	s.runTransaction("n", fmt.Sprintf("INCRBY @n 100; PEXPIREAT @n %d", time.Now().Add(time.Hour).UnixMilli()))
	s.killStaleCopy()
	s.runTransaction("n", "INCR @n; PERSIST @n")
	s.runTransaction("n", "SET @n 5")
	s.approveLoss()
	s.expireKeys("n", "@n")
	require.Equal(t, "undecidable applied ", s.runReplay()["n"])
	require.Equal(t, "undecidable already_present 5", s.runReplay()["n"]+s.runTransaction("n", "GET @n"))
}

func TestWriteThatReadsAnExpiredKeyIsListed(t *testing.T) {
	t.Parallel()
	s := newLossScript(t)
	s.runTransaction("k", strings.ReplaceAll("SET @a x PXAT TIME; SET @b x PXAT TIME; RPUSH @l a; PEXPIREAT @l TIME; RPUSH @m b",
		"TIME", fmt.Sprint(time.Now().Add(time.Hour).UnixMilli())))
	s.killStaleCopy()
	for _, text := range []string{"SET @a y XX; GET @a", "PERSIST @b", "LMOVE @l @m LEFT LEFT"} {
		s.runTransaction("k", text)
	}
	s.approveLoss()
	s.expireKeys("k", "@a @b @l")
	require.Equal(t, "undecidable undecidable undecidable ", s.runReplay()["k"])
}

func TestLostDeleteOfAKeyThatHasSinceExpiredIsListed(t *testing.T) {
	t.Parallel()
	s := newLossScript(t)
	s.runTransaction("k", strings.ReplaceAll("SET @s old PXAT TIME; HSET @h a old; PEXPIREAT @h TIME", "TIME", fmt.Sprint(time.Now().Add(time.Hour).UnixMilli())))
	s.killStaleCopy()
	s.runTransaction("k", "DEL @s")
	s.runTransaction("k", "DEL @h")
	s.approveLoss()
	s.runTransaction("k", "APPEND @s later; HSET @h b later")
	s.expireKeys("k", "@s @h")
	require.Equal(t, "undecidable undecidable ", s.runReplay()["k"])
	require.Equal(t, 1, s.runCommand(new(any), "quarantine", "purge"))
}

func TestDryRunPredictsTheReplayOfANewCounter(t *testing.T) {
	t.Parallel()
	s := newLossScript(t)
	s.killStaleCopy()
	for _, text := range []string{"a: INCR @n", "b: INCR @n", "c: EXPIRE @n 9000"} {
		s.runTransaction("n", text)
	}
	s.approveLoss()
	require.Equal(t, "applied applied applied ", s.runReplay("--dry-run")["n"])
	require.Equal(t, "applied applied applied 2", s.runReplay()["n"]+s.runTransaction("n", "GET @n"))
}

// The PERSIST finds no expiry only because the EXPIRE is lost.
func TestReplayKeepsALaterPlainPersist(t *testing.T) {
	t.Parallel()
	s := newLossScript(t)
	s.runTransaction("k", "SET @a x; RPUSH @l a")
	s.killStaleCopy()
	s.runTransaction("k", "EXPIRE @a 9000; EXPIRE @l 9000")
	s.approveLoss()
	connection := s.dialAddress(s.Config.Nodes[0].ClientAddress)
	for _, key := range []string{"{k}a", "{k}l"} {
		require.Equal(t, ":0", connection.sendLine("PERSIST %s", key).readLine())
	}
	require.Equal(t, "changed_since -1 -1 x [a]", s.runReplay()["k"]+s.runTransaction("k", "TTL @a; TTL @l; GET @a; LRANGE @l 0 -1"))
}

func TestInterruptedAndConcurrentReplaysApplyEachTransactionOnce(t *testing.T) {
	t.Parallel()
	const scanCount = 500
	s := newLossScript(t)
	s.killStaleCopy()
	var expected []string
	for index := range scanCount {
		s.runTransaction("p", fmt.Sprintf("RPUSH @events %d; INCR @count", index))
		expected = append(expected, fmt.Sprint(index))
	}
	s.approveLoss()
	s.runTransaction("p", "RPUSH @events later; INCR @count")
	// A replay commits the transactions in sequence, so the timeout that ends a hang includes a slow commit for each.
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout+scanCount*time.Second)
	defer cancel()
	newReplay := func() *exec.Cmd {
		return exec.CommandContext(ctx, os.Args[0], "quarantine", "replay", "--all", "--cluster", s.GetClusterFile())
	}
	interrupted := newReplay()
	require.NoError(t, interrupted.Start())
	require.Eventually(t, func() bool { return s.runTransaction("p", "GET @count") != "1" }, testTimeout, time.Millisecond)
	_, _ = interrupted.Process.Kill(), interrupted.Wait() // It may have ended.
	t.Logf("the counter is %s after the interruption", s.runTransaction("p", "GET @count"))
	var replays sync.WaitGroup
	for range 2 {
		replays.Go(func() { require.NoError(t, newReplay().Run()) })
	}
	replays.Wait()
	require.Equal(t, fmt.Sprint(append([]string{"later"}, expected...), " ", scanCount+1), s.runTransaction("p", "LRANGE @events 0 -1; GET @count"))
	waitForCommand[any](s.cluster, 0, nil, "quarantine", "purge")
}
