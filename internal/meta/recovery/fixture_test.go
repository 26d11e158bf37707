package recovery

import (
	"encoding/binary"
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	testPartition model.PartitionID = 7
	testEpoch     model.Epoch       = 5
	// openBallot is the ballot of newRecord's primary, and of every entry that newEvidence describes.
	openBallot  model.Ballot = 11
	decreeLimit model.Decree = 1024
	sealTime    int64        = 9_000_000
	// grantedRun is the run of each member of newRecord.
	grantedRun model.RunID = 3
)

// getPosition returns a position whose digest is unique to ballot and decree.
func getPosition(ballot model.Ballot, decree model.Decree) model.Position {
	if decree == 0 {
		return model.Position{}
	}
	position := model.Position{Ballot: ballot, Decree: decree}
	binary.BigEndian.PutUint64(position.Digest[:], uint64(ballot))
	binary.BigEndian.PutUint64(position.Digest[8:], uint64(decree))
	return position
}

func getEntryTime(decree model.Decree) int64 { return int64(decree) * 1000 }

func getEntryKey(decree model.Decree) []byte { return fmt.Appendf(nil, "key%03d", decree) }

// newRecord returns an open record whose write set is the nodes 0 to 2. Node 3 has a former copy.
func newRecord() *model.Record {
	return &model.Record{
		Partition: testPartition, Epoch: testEpoch, Ballot: openBallot,
		DecreeLimit: decreeLimit, Seals: []model.Seal{{Fence: openBallot - 1}},
		WriteSet: []model.Member{{Node: 0, Generation: 1}, {Node: 1, Generation: 1}, {Node: 2, Generation: 1}},
		Copies: []model.Copy{
			{Node: 0, Role: model.RolePrimary, Run: grantedRun}, {Node: 1, Role: model.RoleBackup, Run: grantedRun},
			{Node: 2, Role: model.RoleBackup, Run: grantedRun}, {Node: 3},
		},
	}
}

// newSealedRecord returns newRecord after a seal at decree.
func newSealedRecord(decree model.Decree) *model.Record {
	record := newRecord()
	record.Sealed, record.Ballot = true, openBallot+1
	record.Seals = append(record.Seals, model.Seal{Position: getPosition(openBallot, decree), Fence: record.Ballot, Time: sealTime})
	for index := range record.Copies {
		record.Copies[index].Role = model.RoleNone
	}
	return record
}

// newReopenedRecord returns newSealedRecord after it has opened under openBallot+2.
func newReopenedRecord(decree model.Decree) *model.Record {
	record := newRecord()
	record.Seals, record.Ballot = newSealedRecord(decree).Seals, openBallot+2
	return record
}

func newRebuiltRecord() *model.Record {
	record := newRecord()
	record.Rebuilt = true
	return record
}

// testLog is a survivor's copy, from which getEvidence derives what a replica would report.
type testLog struct {
	member model.Member
	// entries holds the position of every decree from 1, including those that the checkpoint covers.
	entries               []model.Position
	checkpoint, committed model.Decree
	damaged               map[model.Decree]bool
	tail                  model.Tail
	primaryBallot         model.Ballot
	lostBlocks            []model.LostBlock
	run                   model.RunID
}

// newLog returns node's copy of generation 1, with an unverified tail and entries of openBallot through prepared.
func newLog(node model.NodeID, prepared model.Decree) testLog {
	return testLog{member: model.Member{Node: node, Generation: 1}}.withEntries(openBallot, prepared)
}

// withEntries extends the log with entries of ballot up to the decree through.
func (l testLog) withEntries(ballot model.Ballot, through model.Decree) testLog {
	l.entries = l.entries[:len(l.entries):len(l.entries)]
	for decree := model.Decree(len(l.entries)) + 1; decree <= through; decree++ {
		l.entries = append(l.entries, getPosition(ballot, decree))
	}
	return l
}

func (l testLog) withTail(tail model.Tail) testLog {
	l.tail = tail
	return l
}

func (l testLog) withGeneration(generation model.Generation) testLog {
	l.member.Generation = generation
	return l
}

func (l testLog) withCommitted(decree model.Decree) testLog {
	l.committed = decree
	return l
}

func (l testLog) withCheckpoint(decree model.Decree) testLog {
	l.checkpoint, l.committed = decree, max(l.committed, decree)
	return l
}

// withPrimaryRun marks a run that was the primary of ballot and has never stopped.
func (l testLog) withPrimaryRun(ballot model.Ballot) testLog {
	l.primaryBallot = ballot
	return l.withGrantedRun()
}

// withGrantedRun marks a member that has never stopped.
func (l testLog) withGrantedRun() testLog {
	l.run, l.tail = grantedRun, model.TailVerified
	return l
}

func (l testLog) withDamage(decrees ...model.Decree) testLog {
	l.damaged = make(map[model.Decree]bool)
	for _, decree := range decrees {
		l.damaged[decree] = true
	}
	return l
}

func (l testLog) withLostBlocks(blocks ...model.LostBlock) testLog {
	l.lostBlocks = blocks
	return l
}

func (l testLog) getPosition(decree model.Decree) model.Position {
	if decree == 0 {
		return model.Position{}
	}
	return l.entries[decree-1]
}

func (l testLog) getEvidence() model.Evidence {
	evidence := model.Evidence{
		Partition: testPartition, Epoch: testEpoch, Member: l.member,
		Checkpoint: l.getPosition(l.checkpoint), CheckpointTime: getEntryTime(l.checkpoint),
		Committed: l.getPosition(l.committed), Tail: l.tail, PrimaryBallot: l.primaryBallot, LostBlocks: l.lostBlocks,
		Run: l.run,
	}
	for _, entry := range l.entries[l.checkpoint:] {
		last, damaged := len(evidence.Spans)-1, l.damaged[entry.Decree]
		if last < 0 || evidence.Spans[last].Last.Ballot != entry.Ballot || evidence.Spans[last].Damaged != damaged {
			evidence.Spans, last = append(evidence.Spans, model.Span{First: entry.Decree, Damaged: damaged}), last+1
		}
		evidence.Spans[last].Last, evidence.Spans[last].Time = entry, getEntryTime(entry.Decree)
		if damaged || len(evidence.Keys) > 0 {
			evidence.Keys = append(evidence.Keys, model.KnownKey{
				Ballot: entry.Ballot, Decree: entry.Decree, Key: getEntryKey(entry.Decree),
			})
		}
	}
	return evidence
}

func listEvidence(logs ...testLog) (evidence []model.Evidence) {
	for _, log := range logs {
		evidence = append(evidence, log.getEvidence())
	}
	return evidence
}

func newLostBlock(sequence uint64, block int64) model.LostBlock {
	return model.LostBlock{File: model.FileID{Ballot: openBallot, Sequence: sequence}, Block: block}
}
