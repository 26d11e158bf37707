package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestLossReportOfEachSource(t *testing.T) {
	blocks := []model.LostBlock{newLostBlock(1, 4), newLostBlock(1, 9), newLostBlock(2, 0)}
	recordWithAcceptedBlock := newRecord()
	recordWithAcceptedBlock.AcceptedBlocks = blocks[1:2]
	for name, test := range map[string]struct {
		record         *model.Record
		savedCommitted model.Decree
		logs           []testLog
		expected       Loss
	}{
		"decree limit": {
			newRecord(), 12, []testLog{newLog(3, 4)},
			Loss{First: 5, Last: decreeLimit, Source: SourceDecreeLimit, CommittedThrough: 12, FromTime: getEntryTime(4), LikelyLast: 12},
		},
		"decree limit after a checkpoint": {
			newRecord(), 0, []testLog{newLog(0, 6).withCheckpoint(6).withLostBlocks(blocks[0])},
			Loss{
				First: 7, Last: decreeLimit, Source: SourceDecreeLimit, CommittedThrough: 6, FromTime: getEntryTime(6), Blocks: blocks[:1],
				LikelyLast: 6,
			},
		},
		"seal": {
			newSealedRecord(7), 0, []testLog{newLog(0, 9).withDamage(6)},
			Loss{
				First: 6, Last: 7, Source: SourceSeal, CommittedThrough: 7, FromTime: getEntryTime(5),
				ToTime: sealTime, Keys: [][]byte{getEntryKey(6), getEntryKey(7)}, HasAllKeys: true, LikelyLast: 7,
			},
		},
		"witness": {
			newRecord(), 0, []testLog{newLog(0, 7).withCommitted(6).withDamage(2, 6).withTail(verified), newLog(1, 9).withDamage(6), newLog(2, 1)},
			Loss{
				First: 6, Last: 7, Source: SourceWitness, CommittedThrough: 6, FromTime: getEntryTime(5),
				ToTime: getEntryTime(7), Keys: [][]byte{getEntryKey(6), getEntryKey(7)}, HasAllKeys: true, LikelyLast: 7,
			},
		},
		"decree limit without the keys of void entries": {
			newReopenedRecord(5), 0, []testLog{newLog(0, 5).withTail(unbounded), newLog(1, 4), newLog(3, 9).withDamage(7)},
			Loss{First: 6, Last: decreeLimit, Source: SourceDecreeLimit, CommittedThrough: 5, FromTime: getEntryTime(5), LikelyLast: 5},
		},
		"blocks of all survivors": {
			newRecord(), 0, []testLog{newLog(0, 9).withLostBlocks(blocks[1], blocks[2]), newLog(1, 9).withLostBlocks(blocks[0], blocks[1])},
			Loss{Source: SourceBlock, Blocks: blocks},
		},
		"blocks without an approval": {
			recordWithAcceptedBlock, 0, []testLog{newLog(0, 9).withTail(verified).withLostBlocks(blocks[:2]...)},
			Loss{Source: SourceBlock, Blocks: blocks[:1]},
		},
	} {
		t.Run(name, func(t *testing.T) {
			loss := Decide(test.record, test.savedCommitted, listEvidence(test.logs...)).Loss
			require.NotNil(t, loss)
			require.Regexp(t, "^p7-[0-9a-f]{24}$", loss.Token)
			test.expected.Token = loss.Token
			if test.record.Sealed {
				test.expected.Ballot = openBallot
			} else if loss.Source != SourceBlock {
				test.expected.Ballot = test.record.Ballot
			}
			require.Equal(t, test.expected, *loss)
		})
	}
}

func decideWithSkipping(record *model.Record, savedCommitted model.Decree, logs ...testLog) Decision {
	evidence := listEvidence(logs...)
	for index := range evidence {
		evidence[index].CanSkipDamage = true
	}
	return Decide(record, savedCommitted, evidence)
}

func TestReportHasOnlyTheEntriesThatNoSurvivorHasIntact(t *testing.T) {
	decision := decideWithSkipping(newRecord(), 0, newLog(0, 9).withCommitted(8).withDamage(2, 3, 6), newLog(1, 9).withDamage(3, 4, 6))
	require.Equal(t, getPosition(openBallot, 9), decision.Point)
	require.Equal(t, Loss{
		First: 3, Last: 6, Entries: []model.DecreeRange{{First: 3, Last: 3}, {First: 6, Last: 6}}, Source: SourceWitness,
		CommittedThrough: 6, LikelyLast: 6, FromTime: getEntryTime(2), ToTime: getEntryTime(6), Ballot: openBallot,
		Keys: [][]byte{getEntryKey(3), getEntryKey(6)}, HasAllKeys: true, Token: decision.Loss.Token,
	}, *decision.Loss)

	wider := decideWithSkipping(newRecord(), 0, newLog(0, 9).withDamage(3, 4, 6), newLog(1, 9).withDamage(3, 4, 6))
	require.NotEqual(t, decision.Loss.Token, wider.Loss.Token)
}

func TestCommittedEntriesOfALaterBallotPutTheSealBelowTheFloor(t *testing.T) {
	record := newSealedRecord(7)
	decision := decideWithSkipping(record, 0, newLog(0, 7).withEntries(record.Ballot+1, 9).withCommitted(9))
	require.Equal(t, ProblemBelowFloor, decision.Problem)
}

func TestLostBlockDoesNotPreventSeal(t *testing.T) {
	record, evidence := newRecord(), listEvidence(newLog(0, 9).withTail(verified).withLostBlocks(newLostBlock(1, 4)))
	decision := Decide(record, 0, evidence)
	require.Equal(t, ProblemNone, decision.Problem)
	require.Equal(t, getPosition(openBallot, 9), decision.Point)
	require.Equal(t, VerdictDamaged, decision.GetVerdict())
	require.Equal(t, []model.NodeID{1, 2, 3}, decision.WaitingFor)

	record.AcceptedBlocks = decision.Loss.Blocks
	require.Nil(t, Decide(record, 0, evidence).Loss)
}

// tokenInput is the arguments of Decide.
type tokenInput struct {
	record         *model.Record
	savedCommitted model.Decree
	evidence       []model.Evidence
}

// computeToken returns the token of a lone witness with a lost block, after change.
func computeToken(change func(*tokenInput)) string {
	input := &tokenInput{record: newRecord(), evidence: listEvidence(newLog(0, 10).withLostBlocks(newLostBlock(1, 4)))}
	change(input)
	token := Decide(input.record, input.savedCommitted, input.evidence).Loss.Token
	// The prefix names the partition for the operator. The digest must bind it too.
	return token[strings.IndexByte(token, '-'):]
}

func TestTokenBindsWhatAnApprovalLoses(t *testing.T) {
	names := map[string]string{computeToken(func(*tokenInput) {}): "nothing"}
	for name, change := range map[string]func(*tokenInput){
		"partition":      func(in *tokenInput) { in.record.Partition++; in.evidence[0].Partition++ },
		"epoch":          func(in *tokenInput) { in.record.Epoch++; in.evidence[0].Epoch++ },
		"kept decree":    func(in *tokenInput) { in.evidence = append(in.evidence, newLog(3, 11).getEvidence()) },
		"kept ballot":    func(in *tokenInput) { in.evidence[0].Spans[0].Last.Ballot++ },
		"kept digest":    func(in *tokenInput) { in.evidence[0].Spans[0].Last.Digest[15]++ },
		"last decree":    func(in *tokenInput) { in.record.DecreeLimit++ },
		"block index":    func(in *tokenInput) { in.evidence[0].LostBlocks[0].Block++ },
		"file ballot":    func(in *tokenInput) { in.evidence[0].LostBlocks[0].File.Ballot++ },
		"file sequence":  func(in *tokenInput) { in.evidence[0].LostBlocks[0].File.Sequence++ },
		"file part":      func(in *tokenInput) { in.evidence[0].LostBlocks[0].File.Part++ },
		"repaired block": func(in *tokenInput) { in.evidence[0].LostBlocks = nil },
		"a further block": func(in *tokenInput) {
			in.evidence[0].LostBlocks = append(in.evidence[0].LostBlocks, newLostBlock(1, 5))
		},
		"proof of the decrees": func(in *tokenInput) { in.evidence[0].Tail = verified },
	} {
		token := computeToken(change)
		require.NotContains(t, names, token, "a change of the %s gives the token of a change of %s", name, names[token])
		names[token] = name
	}
}

func TestTokenIgnoresFencesAndTimes(t *testing.T) {
	expected := computeToken(func(*tokenInput) {})
	for name, change := range map[string]func(*tokenInput){
		"fence ballot":          func(in *tokenInput) { in.evidence[0].Promised = openBallot + model.BallotsPerLeadership },
		"entry time":            func(in *tokenInput) { in.evidence[0].Spans[0].Time++ },
		"seal time":             func(in *tokenInput) { in.record.Seals[0].Time++ },
		"revision":              func(in *tokenInput) { in.record.Revision.Index++ },
		"saved committed point": func(in *tokenInput) { in.savedCommitted = 20 },
		"a worse copy":          func(in *tokenInput) { in.evidence = append(in.evidence, newLog(3, 4).getEvidence()) },
	} {
		require.Equal(t, expected, computeToken(change), name)
	}
}

func TestBlockTokenOutlastsLaterWrites(t *testing.T) {
	getToken := func(prepared model.Decree) string {
		return Decide(newRecord(), 0, listEvidence(newLog(0, prepared).withTail(verified).withLostBlocks(newLostBlock(1, 4)))).Loss.Token
	}
	require.Equal(t, getToken(10), getToken(20))
}
