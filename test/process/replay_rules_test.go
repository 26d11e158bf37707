package process

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The primary's decisions that need a rare history: every write of this cluster counts as later than the lost transactions.
func TestPrimaryRefusesEachUnsafeReplay(t *testing.T) {
	t.Parallel()
	s := newLossScript(t)
	store := router.New(s.Config, &transport.Endpoint{ClusterID: s.Config.ID, Logger: slog.New(slog.DiscardHandler)}, router.Config{
		Timeout: testTimeout, MaxPendingRequests: 1, MaxPendingBytes: model.MaxValueSize,
	})
	defer store.Close()
	sendReplay := func(line string, transaction model.Transaction, replay model.Replay) (model.ReplayResult, error) {
		var words [][]byte
		for word := range strings.FieldsSeq(line) {
			words = append(words, []byte(word))
		}
		transaction.Commands, transaction.Protocol, transaction.Replay = [][][]byte{words}, 2, &replay
		response, err := store.Execute(t.Context(), router.Request{Operation: wire.OperationTransaction, Key: words[1], Value: model.Append(nil, &transaction)})
		if err != nil {
			return 0, err
		}
		return model.ReplayResult(response.Value[0]), nil
	}
	requireResult := func(expected model.ReplayResult, line string, transaction model.Transaction, replay model.Replay) {
		t.Helper()
		result, err := sendReplay(line, transaction, replay)
		require.NoError(t, err)
		require.Equal(t, expected, result, line)
	}
	s.runTransaction("", "INCR changed; SET expiring x PX 1")
	require.Eventually(t, func() bool { return s.runTransaction("", "EXISTS expiring") == "0" }, testTimeout, time.Millisecond, "the cluster time has advanced")
	plain, watched := model.Transaction{}, model.Transaction{Watches: []model.Watch{{Key: []byte("changed")}}}
	requireResult(model.ReplayWithheld, "INCR changed", plain, model.Replay{Decree: 1, Mode: model.ReplayExact})
	requireResult(model.ReplayWithheld, "INCR new", plain, model.Replay{Decree: 2, Mode: model.ReplayLookup})
	requireResult(model.ReplayExpiredID, "INCR changed", plain, model.Replay{Decree: 3, ResendExpiry: 1})
	requireResult(model.ReplayChangedInput, "INCR new", watched, model.Replay{Decree: 4})
	requireResult(model.ReplayMissingInput, "SETNX new 1", plain, model.Replay{Decree: 5, HasGap: true})
	requireResult(model.ReplayApplied, "SET copied 7", plain, model.Replay{Decree: 7, IsCopy: true, CounterIndexes: []int{0}})
	requireResult(model.ReplayCopiedCounter, "INCR copied", plain, model.Replay{Decree: 6})
	requireResult(model.ReplayApplied, "INCR copied", plain, model.Replay{Decree: 8, Mode: model.ReplayExact, ResendExpiry: 1})
	requireResult(model.ReplayApplied, "MSET readable x", plain, model.Replay{Decree: 50, IsCopy: true})
	requireResult(model.ReplayPartlyRepeated, "MSET readable x hidden x", plain, model.Replay{Decree: 50, IsCopy: true})
	requireResult(model.ReplayApplied, "MSET replaced y", plain, model.Replay{Decree: 51, IsCopy: true})
	requireResult(model.ReplayRepeated, "MSET readable x replaced x", plain, model.Replay{Decree: 50})
	guards := []model.ReplayGuard{{Key: []byte("events")}}
	requireResult(model.ReplayApplied, "RPUSH events old", plain, model.Replay{Decree: 10, Guards: guards})
	requireResult(model.ReplayApplied, "RPUSH events last", plain, model.Replay{Decree: 13, Guards: guards})
	requireResult(model.ReplayApplied, "RPUSH events first", plain, model.Replay{Decree: 9, IsCopy: true, Guards: guards})
	requireResult(model.ReplayFollowsEntry, "RPUSH events new", plain, model.Replay{Decree: 12, IsCopy: true, Guards: guards})
	requireResult(model.ReplayApplied, "INCR partial", plain, model.Replay{Decree: 30, HasGap: true})
	requireResult(model.ReplayRepeated, "INCR partial", plain, model.Replay{Decree: 30})
	requireResult(model.ReplayFollowsEntry, "SET partial 101", plain, model.Replay{Decree: 30, IsCopy: true, CounterIndexes: []int{0}})
	requireResult(model.ReplayRepeated, "RPUSH events last", plain, model.Replay{Decree: 13, IsCopy: true, Guards: guards})
	// No later write supersedes the removal of a key that may hold older content.
	runWrite := func(text string) model.Decree { return model.Decree(s.sendTransaction("", text).Receipt.Decree) }
	since := runWrite("RPUSH kept a")
	runWrite("RPUSH kept b")
	requireResult(model.ReplayNotSuperseded, "DEL kept", plain, model.Replay{Decree: 14, Since: since})
	runWrite("RPUSH extended a; SET counter 1")
	requireResult(model.ReplayApplied, "INCR counter", plain, model.Replay{Decree: 15})
	requireResult(model.ReplayNotSuperseded, "SET counter 0", plain, model.Replay{Decree: 16})
	requireResult(model.ReplayApplied, "RPUSH extended b", plain, model.Replay{Decree: 17})
	requireResult(model.ReplayApplied, "HSET created f a", plain, model.Replay{Decree: 18})
	runWrite("RPUSH extended c; HSET created g b")
	requireResult(model.ReplayNotSuperseded, "DEL extended", plain, model.Replay{Decree: 19})
	requireResult(model.ReplayNotSuperseded, "DEL created", plain, model.Replay{Decree: 20})
	requireResult(model.ReplayApplied, "HSET restored f a", plain, model.Replay{Decree: 21, IsCopy: true})
	requireResult(model.ReplayNotSuperseded, "HSET restored g b", plain, model.Replay{
		Decree: 23, IsCopy: true, Guards: []model.ReplayGuard{{Key: []byte("restored"), LostIncarnation: 23}},
	})
	runWrite("HSET merged later a")
	requireResult(model.ReplayApplied, "HSET merged deleted a", plain, model.Replay{Decree: 40, IsCopy: true})
	runWrite("HSET merged later b")
	requireResult(model.ReplayNotSuperseded, "HSET merged first a", plain, model.Replay{
		Decree: 42, IsCopy: true, Guards: []model.ReplayGuard{{Key: []byte("merged"), LostIncarnation: 42}},
	})
	for _, invalid := range [][]byte{[]byte("garbage"), model.Append(nil, &plain)} {
		_, err := sendReplay("INCR new", plain, model.Replay{Decree: 9, Following: []model.ReplayPart{{Key: []byte("new"), Transaction: invalid}}})
		require.ErrorIs(t, err, router.ErrInvalid)
	}
	require.Equal(t, "1 8 0", s.runTransaction("", "GET changed; GET copied; EXISTS new"))
}
