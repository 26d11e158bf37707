package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func newDigestEntry() Entry {
	return Entry{Ballot: 1000001, Decree: 7, Skipped: 2, Time: 99, Kind: EntrySet, Key: []byte("key"), Value: []byte("value")}
}

func TestEntryWithoutIdentifierKeepsTheDigestOfVersion1(t *testing.T) {
	entry := newDigestEntry()
	require.Equal(t, "c3a6a2411ebd1ca018e866718cea1165", entry.ComputeDigest(3, Digest{1, 2}).String())
}

func TestDigestCoversTheIdentifierAndTheResult(t *testing.T) {
	digests := map[Digest]bool{}
	changes := []func(*Entry){
		func(*Entry) {}, func(e *Entry) { e.Write.Writer = 1 }, func(e *Entry) { e.Write.Sequence = 1 },
		func(e *Entry) { e.Lag = 1 }, func(e *Entry) { e.Existed = true },
		func(e *Entry) { e.ExpiresAt = 1 }, func(e *Entry) { e.ExpiresAt = 2 }, func(e *Entry) { e.Previous = "a" }, func(e *Entry) { e.Previous = "b" },
	}
	for _, change := range changes {
		entry := newDigestEntry()
		change(&entry)
		digests[entry.ComputeDigest(3, Digest{1, 2})] = true
	}
	require.Len(t, digests, len(changes))
}
