package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

const modelNodeCount = 5

// partitionModel is a partition's true history, and the record and logs that it has left.
type partitionModel struct {
	record *model.Record
	// history is the entries that no seal voids. The first committed of them are committed.
	history   []model.Position
	committed model.Decree
	// saved is the lazily saved committed point.
	saved model.Decree
	// logs is indexed by node.
	logs []testLog
}

func drawDecree(t *rapid.T, low, high model.Decree, label string) model.Decree {
	return model.Decree(rapid.Uint64Range(uint64(low), uint64(high)).Draw(t, label))
}

func (l testLog) getLastDecree() model.Decree { return model.Decree(len(l.entries)) }

// openWriteSet gives a random write set the sealed history, and has its members prepare further entries. It
// returns their logs before that, to which a lying disk can revert.
func (m *partitionModel) openWriteSet(t *rapid.T) (earlierLogs []testLog) {
	earlierLogs = slices.Clone(m.logs)
	m.record.Sealed, m.record.WriteSet = false, nil
	m.record.Ballot++
	sealed := m.committed
	m.committed = drawDecree(t, sealed, sealed+6, "committed")
	m.history = testLog{entries: m.history}.withEntries(m.record.Ballot, m.committed+4).entries
	m.saved = drawDecree(t, sealed, m.committed, "saved")

	// The nodes beyond the write set are a learner, which may have any prefix, and stale copies.
	nodes := rapid.Permutation([]model.NodeID{0, 1, 2, 3, 4}).Draw(t, "nodes")
	memberCount := rapid.IntRange(2, model.ReplicaCount).Draw(t, "member count")
	for index, node := range nodes[:memberCount+1] {
		log, lowest := &m.logs[node], model.Decree(0)
		if index < memberCount {
			m.record.WriteSet, lowest = append(m.record.WriteSet, log.member), m.committed
		}
		log.entries = m.history[:drawDecree(t, lowest, m.committed+4, "prepared")]
		log.committed = drawDecree(t, 0, min(m.committed, log.getLastDecree()), "known committed")
		log.checkpoint = drawDecree(t, 0, log.committed, "checkpoint")
		if index == 0 {
			log.committed, log.primaryBallot = m.committed, m.record.Ballot
		}
	}
	return earlierLogs
}

// sealHistory ends the history at any point that keeps the committed entries.
func (m *partitionModel) sealHistory(t *rapid.T) {
	m.committed = drawDecree(t, m.committed, model.Decree(len(m.history)), "seal")
	m.history, m.saved = m.history[:m.committed], m.committed
	m.record.Sealed = true
	m.record.Ballot++
	m.record.Seals = append(m.record.Seals, model.Seal{
		Position: testLog{entries: m.history}.getPosition(m.committed), Fence: m.record.Ballot,
	})
}

// drawModel returns a history of several write sets that ends in an outage within the fault model.
func drawModel(t *rapid.T) *partitionModel {
	m := &partitionModel{record: newRecord()}
	m.record.Copies = nil
	for node := range model.NodeID(modelNodeCount) {
		m.logs, m.record.Copies = append(m.logs, newLog(node, 0)), append(m.record.Copies, model.Copy{Node: node, Run: grantedRun})
	}
	earlierLogs := m.openWriteSet(t)
	for range rapid.IntRange(0, 3).Draw(t, "failover count") {
		m.sealHistory(t)
		earlierLogs = m.openWriteSet(t)
	}
	if rapid.IntRange(0, 3).Draw(t, "sealed") == 3 {
		m.sealHistory(t)
	}

	lossyNode := rapid.SampledFrom(m.record.WriteSet).Draw(t, "lossyNode").Node
	for node := range m.logs {
		m.logs[node] = drawOutage(t, m.logs[node], earlierLogs[node], model.NodeID(node) == lossyNode)
	}
	return m
}

// drawOutage returns what remains of log. Only a disk that mayLie loses entries and still claims to be complete.
func drawOutage(t *rapid.T, log, earlierLog testLog, mayLie bool) testLog {
	fault := rapid.SampledFrom([]string{"power cut", "lie", "none", "process crash", "replaced disk", "unidentified loss"}).Draw(t, "fault")
	if fault == "lie" && mayLie || fault == "replaced disk" || fault == "unidentified loss" {
		if rapid.Bool().Draw(t, "loses a truncation") {
			log = earlierLog
		}
		kept := drawDecree(t, 0, log.getLastDecree(), "kept")
		log.entries, log.committed, log.checkpoint = log.entries[:kept], min(log.committed, kept), min(log.checkpoint, kept)
	}
	if fault != "none" {
		log.primaryBallot = 0
	}
	switch fault {
	case "none":
		log = log.withGrantedRun()
	case "process crash":
		log.tail = verified
	case "replaced disk":
		log.tail = verified
		log.member.Generation++
	case "unidentified loss":
		log.tail = unbounded
	}
	damaged := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) model.Decree { return drawDecree(t, 1, 20, "decree") }), 0, 2).Draw(t,
		"damaged")
	if rapid.IntRange(0, 7).Draw(t, "lost block") == 7 {
		log = log.withLostBlocks(newLostBlock(1, rapid.Int64Range(0, 3).Draw(t, "block")))
	}
	return log.withDamage(damaged...)
}

// drawSurvivors returns the logs of a random subset of the nodes.
func (m *partitionModel) drawSurvivors(t *rapid.T) []testLog {
	return slices.DeleteFunc(slices.Clone(m.logs), func(testLog) bool { return rapid.IntRange(0, 2).Draw(t, "absent") == 2 })
}

func isReadable(survivors []testLog, entry model.Position) bool {
	return slices.ContainsFunc(survivors, func(log testLog) bool {
		return entry.Decree <= log.getLastDecree() && log.getPosition(entry.Decree) == entry &&
			(entry.Decree <= log.checkpoint || !log.damaged[entry.Decree])
	})
}

// findReadableEnd returns the end of the longest prefix of the history that survivors can supply, entry by entry.
func (m *partitionModel) findReadableEnd(survivors []testLog) (end model.Decree) {
	for _, entry := range m.history {
		if !isReadable(survivors, entry) {
			break
		}
		end = entry.Decree
	}
	return end
}

func TestDecisionIsIndependentOfEvidenceOrder(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		m := drawModel(t)
		survivors := m.drawSurvivors(t)
		evidence := listEvidence(survivors...)
		expected := Decide(m.record, m.saved, evidence)
		require.Equal(t, listEvidence(survivors...), evidence, "Decide changed its input")
		require.Equal(t, expected, Decide(m.record, m.saved, rapid.Permutation(evidence).Draw(t, "order")))
	})
}

// caseCountFactor multiplies rapid's number of cases, since a rule decides only a small share of them.
const caseCountFactor = 30

func TestDecisionLosesNoCommittedDecreeUnreported(t *testing.T) {
	rules, problems := make(map[Rule]bool), make(map[Problem]bool)
	propertytest.CheckMultiple(t, caseCountFactor, func(t *rapid.T) {
		m := drawModel(t)
		survivors := m.drawSurvivors(t)
		decision := Decide(m.record, m.saved, listEvidence(survivors...))
		rules[decision.Rule], problems[decision.Problem] = true, true

		readableEnd := m.findReadableEnd(survivors)
		require.LessOrEqual(t, decision.Point.Decree, readableEnd)
		require.Equal(t, testLog{entries: m.history}.getPosition(decision.Point.Decree), decision.Point)
		require.LessOrEqual(t, decision.Floor, m.committed)
		if decision.Problem == ProblemNone {
			require.GreaterOrEqual(t, decision.Point.Decree, m.committed)
		} else {
			require.Equal(t, readableEnd+1, decision.Loss.First, "the best copy is the longest that can be read")
			require.GreaterOrEqual(t, decision.Loss.Last, m.committed)
		}
	})
	require.Subset(t, rules, map[Rule]bool{RuleSeal: true, RuleVerifiedTail: true, RuleTwoWitnesses: true, RuleNone: true})
	require.Subset(t, problems, map[Problem]bool{
		ProblemNoWitness: true, ProblemLoneWitness: true, ProblemSealNotReached: true, ProblemDamagedEntry: true,
	})
	require.NotContains(t, problems, ProblemBelowFloor, "only a fault outside the fault model puts the witnesses below the floor")
}

func TestSkippedEntriesAreExactlyTheUnreadableOnes(t *testing.T) {
	skippedCount := 0
	propertytest.CheckMultiple(t, caseCountFactor, func(t *rapid.T) {
		m := drawModel(t)
		survivors := m.drawSurvivors(t)
		decision := decideWithSkipping(m.record, m.saved, survivors...)
		if decision.Problem == ProblemNone {
			return
		}
		point, loss := decision.Point.Decree, decision.Loss
		skippedCount += len(loss.Entries)
		require.Equal(t, testLog{entries: m.history}.getPosition(point), decision.Point)
		require.GreaterOrEqual(t, max(point, loss.Last), m.committed)
		for _, entry := range m.history[:point] {
			isLost := model.ContainsDecree(loss.Entries, entry.Decree)
			require.Equal(t, !isReadable(survivors, entry), isLost)
			require.True(t, !isLost || loss.First <= entry.Decree && entry.Decree <= loss.Last)
		}
	})
	require.Positive(t, skippedCount)
}

func TestTwoIntactMembersAlwaysGiveProof(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		m := drawModel(t)
		var survivors []testLog
		for _, log := range m.logs {
			if slices.Contains(m.record.WriteSet, log.member) && log.tail != unbounded {
				survivors = append(survivors, log.withDamage())
			}
		}
		if m.record.Sealed || len(survivors) < 2 {
			t.Skip("the outage left no open record with two members")
		}
		require.Equal(t, ProblemNone, Decide(m.record, m.saved, listEvidence(survivors...)).Problem)
	})
}
