package replay

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func newIncrement(ballot model.Ballot, decree model.Decree, expiresAt model.ClusterTime) api.QuarantinedWrite {
	write := newWrite(ballot, decree, api.OperationTransaction, "key")
	write.Time = time.UnixMilli(int64(decree))
	write.Transaction = &api.QuarantinedTransaction{
		Commands: [][]api.Text{{api.Text("INCR"), write.Key}}, Replies: api.Text(":1\r\n"),
		Results: []api.QuarantinedWrite{{Operation: api.OperationSet, Key: write.Key, ExpiresAt: expiresAt}},
	}
	return write
}

func (f *fixture) listTransactions(t *testing.T) []*lostTransaction {
	r := &lossReplay{Options: &Options{Quarantine: f, Items: f.items, Approvals: []api.Event{{Loss: &f.loss}}}}
	entries, err := r.readEntries(t.Context())
	require.NoError(t, err)
	return r.listTransactions(entries, nil, nil)
}

func TestOnlyACommittedTransactionOfALostTailMergesWithoutAnID(t *testing.T) {
	f := newFixture(nil)
	f.loss.FirstDecree, f.loss.DamagedDecrees = 5, []model.DecreeRange{{First: 5, Last: 5}}
	damaged, identified := newIncrement(lastBallot, 12, 0), newIncrement(lastBallot, 15, 0)
	damaged.Operation = api.OperationDamaged
	identified.Transaction.Results = append(identified.Transaction.Results, api.QuarantinedWrite{Operation: api.OperationOutcome, Key: identified.Key, Name: api.Text("id")})
	f.addItem(12, newIncrement(lastBallot, 5, 0), newIncrement(lastBallot, 11, 0), damaged, newIncrement(lastBallot-1, 13, 0), newIncrement(lastBallot, 14, 0), identified)
	var modes []model.ReplayMode
	for _, transaction := range f.listTransactions(t) {
		modes = append(modes, transaction.request.Replay.Mode)
	}
	require.Equal(t, []model.ReplayMode{model.ReplayExact, model.ReplayMerge, model.ReplayLookup, model.ReplayLookup, model.ReplayExact, model.ReplayMerge}, modes)
}

func TestExpiryThatWasExtendedInTimeRemovesNoKeyDuringTheReplay(t *testing.T) {
	f := newFixture(nil)
	f.addItem(50, newIncrement(lastBallot, 11, 20), newIncrement(lastBallot, 15, 30), newIncrement(lastBallot, 40, 60))
	var expiries []string
	for _, transaction := range f.listTransactions(t) {
		expiries = append(expiries, fmt.Sprintf("%s", transaction.request.Commands[1]))
	}
	require.Equal(t, []string{"[PEXPIREAT key 30]", "[PEXPIREAT key 30]", "[PEXPIREAT key 60]"}, expiries)
}
