package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The expiry and the delete both leave the key absent, but only the delete lets the write with the next receipt follow.
func TestUnknownWriteFollowsAnUnknownWriteWithALowerReceipt(t *testing.T) {
	checkWithExpected := func(expected uint64) *Result {
		deletion := extendOperation(newDelete(0, 0), Arguments{Condition: IfEqual, Expected: newValueID(expected)}, Reply{})
		return Check(scheduleOperations([]Operation{
			setDecree(extendOperation(newPut(1, 0, 0), Arguments{TTL: time.Second}, Reply{}), 1),
			setDecree(setOutcome(deletion, Unknown), 2),
			setDecree(setOutcome(newPut(2, 0, 0), Unknown), 3),
			extendOperation(Operation{Key: testKey, Kind: GetTTL, Outcome: OK}, Arguments{}, Reply{TTL: NoExpiry}),
		}), Options{})
	}
	require.NoError(t, checkWithExpected(1).GetError())
	require.Equal(t, VerdictFailed, checkWithExpected(9).Verdict)
}
