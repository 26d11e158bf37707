package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// encodeLaterManifest returns an empty manifest with a further field.
func encodeLaterManifest(t *testing.T) []byte {
	fieldCount, fields, err := msgp.ReadArrayHeaderBytes(model.Append(nil, &model.Manifest{}))
	require.NoError(t, err)
	return msgp.AppendInt(append(msgp.AppendArrayHeader(nil, fieldCount+1), fields...), 1)
}

func TestIncident57UnknownEntryIsRefused(t *testing.T) {
	for expectedAlarm, unknown := range map[string]model.Entry{
		"decree 2 has kind 9":                    {Kind: 9, Key: []byte("0")},
		"decree 2 has kind 0":                    {Key: []byte("0")},
		"manifest that this version cannot read": {Kind: model.EntryInstall, Key: encodeLaterManifest(t)},
	} {
		known := newHistory(1)[0]
		unknown.Ballot, unknown.Decree = 1, 2
		unknown.Digest = unknown.ComputeDigest(0, known.Digest)
		entries := []model.Entry{known, unknown}

		backup, assembler := newBackup(t), newTestReplica(t)
		record := newSealedRecord(unknown)
		for range 2 {
			backup.HandlePrepare(1, testRun, &wire.Prepare{Ballot: testBallot, Entries: entries, Committed: 2})
			assembler.ApplyRecord(record)
			assembler.HandleEntryReply(1, &wire.EntryReply{Epoch: record.Epoch, Entries: entries})
		}
		for _, r := range []testReplica{backup, assembler} {
			r.syncLog()
			require.EqualValues(t, 1, r.GetLastDecree())
			require.Empty(t, r.listChangeKinds())
			require.Len(t, r.host.alarms, 1)
			require.Contains(t, r.host.alarms[0], expectedAlarm)
		}
		require.EqualValues(t, 1, backup.host.outbox.Acks[len(backup.host.outbox.Acks)-1].Prepared)
	}
}
