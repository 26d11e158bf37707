package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// One run misses the range of tags, and then stops to index the long log of the other set.
func TestRangeThatAnInterruptedRunHasMissedIsLoaded(t *testing.T) {
	p := newTestPartition(t)
	for first := 0; first < 3*maxIndexedCount; first += 8192 {
		p.runTransaction("SADD other"+formatNumbers(" m%d", first, 8192), func() {})
	}
	p.runTransaction("SADD tags logged", func() {})
	p.machine.ResetIndex()
	p.runTransaction("SMEMBERS tags\nSSCAN other 0 COUNT 1", func() {})
}

func TestRunThatHasMissedVisitsABoundedNumberOfElements(t *testing.T) {
	p := newTestPartition(t)
	p.runTransaction("SADD tags"+formatNumbers(" logged%d", 0, 8192), func() {})
	write := newTransactionWrite("SINTER" + strings.Repeat(" tags", 1000))
	require.Equal(t, OutcomeNeedsTables, p.machine.Evaluate(write, ExpiryWait{}, new(Result)))
	require.Len(t, write.reads.missedPages, 1)
	listCount := write.reads.missedPages[0].missedCount / (model.MaxTransactionReadCount + 1)
	require.LessOrEqual(t, listCount, maxDiscardedCount/8192+1)
}

func TestLoadOmitsTheElementsThatTheLogDeletes(t *testing.T) {
	p, value := newTestPartition(t), strings.Repeat("v", 1_000_000)
	for index := range 45 {
		p.runTransaction(fmt.Sprint("HSET hash f", index, " ", value), func() {})
	}
	p.flushLog()
	p.runTransaction("HRANDFIELD hash", func() {})
	for index := 3; index < 45; index++ {
		p.runTransaction(fmt.Sprint("HDEL hash f", index), func() {})
	}
	p.runTransaction("HKEYS hash", func() {})

	// The last entry leaves the log between a load and the next run, so its field is current again.
	write, result := newTransactionWrite("HKEYS hash"), Result{}
	p.appendTransaction("HDEL hash f0")
	for isTruncated := false; p.machine.Evaluate(write, ExpiryWait{}, &result) == OutcomeNeedsTables; {
		p.cluster.RunCall(func(finish func()) {
			p.machine.LoadStoredValue(write, loadCallback(func(err error) { require.NoError(t, err); finish() }))
		})
		if !isTruncated && len(write.reads.omitted) > 0 {
			isTruncated, p.entries = true, p.entries[:len(p.entries)-1]
			p.machine.ResetIndex()
		}
	}
	require.Contains(t, string(result.Response.Value), "f0")
}
