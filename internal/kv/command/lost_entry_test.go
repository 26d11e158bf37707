package command

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

// A list whose history lacks one entry is incomplete, or has the items that it had just before that entry or at the end.
func TestLostEntryTakesNoOtherItemOfAList(t *testing.T) {
	formats := []string{
		"RPUSH list n%[2]d", "LPUSH list n%[2]d", "RPOP list", "LPOP list", "LREM list 1 m%[1]d", "LINSERT list BEFORE m%[1]d n%[2]d",
		"LSET list %[1]d n%[2]d", "LMOVE list list LEFT RIGHT", "LTRIM list 0 %[1]d",
	}
	propertytest.Check(t, func(t *rapid.T) {
		complete, damaged := newStore(t), newStore(t)
		complete.fillCollections(5)
		damaged.fillCollections(5)
		for range 30 { // Each sequence continues the last one.
			line := fmt.Sprintf(rapid.SampledFrom(formats).Draw(t, "format")+"%.0[3]s", rapid.IntRange(0, 4).Draw(t, "member"), complete.Decree, "")
			before, decree := complete.runCommand("LRANGE list 0 -1"), complete.Decree+1
			require.NoError(t, complete.tryCommands(line))
			next := fmt.Sprintf(rapid.SampledFrom(formats[:4]).Draw(t, "next")+"%.0[3]s", 0, decree+1, "")
			decree = complete.Decree + 1
			require.NoError(t, complete.tryCommands(next))
			copyRecords(damaged, complete, decree)
			damaged.LossMark++
			if err := damaged.tryCommands("LLEN list"); err != nil {
				require.ErrorIs(t, err, transaction.ErrIncomplete)
			} else {
				require.Contains(t, [][]string{before, complete.runCommand("LRANGE list 0 -1")}, damaged.runCommand("LRANGE list 0 -1"), "%s is lost, and %s follows", line, next)
			}
			copyRecords(damaged, complete, 0)
		}
	})
}

// copyRecords copies the records that source has written from firstDecree on.
func copyRecords(destination, source *store, firstDecree model.Decree) {
	for key, record := range source.Records {
		if record.Decree >= firstDecree {
			destination.Records[key] = record
		}
	}
	destination.Decree = source.Decree
}
