package model

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

// userKeys favours prefixes of one another, and of ReservedKeyPart.
var userKeys = rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]string{"\x00", "\x01", "a", "\xff", ReservedKeyPart[:3], ReservedKeyPart[:7]}), 0, 4),
	func(parts []string) (key []byte) {
		for _, part := range parts {
			key = append(key, part...)
		}
		return key
	})

func drawTableKey(t *rapid.T, owner []byte) []byte {
	if rapid.Bool().Draw(t, "is the owner") {
		return owner
	}
	name := rapid.OneOf(userKeys, rapid.Just([]byte(ReservedKeyPart))).Draw(t, "name")
	return append(AppendElementPrefix(nil, owner, Decree(rapid.Uint64().Draw(t, "incarnation"))), name...)
}

func TestElementKeyNamesItsOwner(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		owner, incarnation := userKeys.Draw(t, "owner"), Decree(rapid.Uint64().Draw(t, "incarnation"))
		key := append(AppendElementPrefix(nil, owner, incarnation), ReservedKeyPart...)
		parsedOwner, parsedIncarnation, name, isValid := ParseElementKey(key)
		require.Equal(t, []any{string(owner), incarnation, ReservedKeyPart, true}, []any{string(parsedOwner), parsedIncarnation, string(name), isValid})
		require.NoError(t, ValidateUserKey(owner))
		require.Error(t, ValidateUserKey(key))
		require.True(t, GetOwnedRange(owner).Contains(key))
	})
}

func TestUserRangeHasTheOwnerOfEachTableKey(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var keys []string
		for range 8 {
			keys = append(keys, string(drawTableKey(t, userKeys.Draw(t, "owner"))))
		}
		slices.Sort(keys)
		lost := KeyRange{Start: []byte(keys[0] + rapid.SampledFrom([]string{"", "\x00"}).Draw(t, "suffix")), End: []byte(keys[len(keys)-1])}
		for _, key := range keys {
			require.True(t, !lost.Contains([]byte(key)) || (&Manifest{HasElements: true}).FindAffectedKeys(lost).Contains(GetOwner([]byte(key))), "%q in %q", key, (&Manifest{HasElements: true}).FindAffectedKeys(lost))
		}
	})
}

func FuzzOperations(f *testing.F) {
	header := (&CollectionHeader{Incarnation: 7, Length: 2, Head: -1, Checksum: 5, LossMark: 1 << 63}).Append(nil)
	seed := NewOperationEntry(Operation{Key: []byte("events"), Value: header, ExpiresAt: 9, Type: TypeList})
	f.Add(seed.Key, seed.Value)
	f.Add(seed.Key, (&Operation{Key: header[:1], Value: header[2:5], Type: TypeString}).Append(AppendSized(nil, header), header))
	f.Add(seed.Key[:2], seed.Value[:len(seed.Value)-1])
	f.Fuzz(func(t *testing.T, key, value []byte) {
		entry := Entry{Kind: EntryTransaction, Key: key, Value: value}
		_, _ = entry.Validate(), slices.Collect(entry.UserKeys())
		_, _ = entry.DecodeTransaction()
		for offset, operation := range entry.Operations() {
			require.Equal(t, operation, entry.GetOperation(offset))
			decoded, rest, isValid := cutOperation(operation.Append(nil, value), value)
			require.Equal(t, []any{operation, 0, true}, []any{decoded, len(rest), isValid})
			if header, err := DecodeCollectionHeader(operation.Value); err == nil {
				repeated, _ := DecodeCollectionHeader(header.Append(nil))
				require.Equal(t, header, repeated)
			}
		}
	})
}

func TestTruncatedTransactionIsInvalid(t *testing.T) {
	entry := NewOperationEntry(Operation{Key: []byte("events"), Value: []byte("header"), Type: TypeList})
	require.NoError(t, entry.Validate())
	for size := 2; size < len(entry.Value); size++ {
		require.Error(t, (&Entry{Kind: EntryTransaction, Key: entry.Key, Value: entry.Value[:size]}).Validate())
	}
}
