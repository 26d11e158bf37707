package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestExistsComparesAnAbsoluteExpiry(t *testing.T) {
	for expiry, expected := range map[int64]wire.Verdict{4: wire.VerdictHolds, 5: wire.VerdictFails} {
		options := &wire.Options{Condition: wire.ConditionShortens, ExpiryKind: wire.ExpiryAbsolute, Expiry: expiry}
		require.NoError(t, options.Validate(wire.OperationExists))
		request := &wire.Request{Operation: wire.OperationExists, Options: options}
		require.Equal(t, expected, new(Machine).newReadResponse(request, &table.Version{Exists: true, ExpiresAt: 5}).Verdict)
	}
}
