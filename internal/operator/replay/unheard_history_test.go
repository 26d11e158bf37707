package replay

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// The entries follow an approval that the rebuild did not hear. The checkpoint has later writes under lower decrees, which a second approval has lost.
func TestWriteAboveTheReportSupersedesNoCheckpointOfAHigherBallot(t *testing.T) {
	expected := map[string]version{"changed": {"kept", 101}, "unchanged": {"kept", 5}}
	f := newFixture(maps.Clone(expected))
	f.loss.OwnBallots, f.loss.OmittedBallots = model.BallotRanges{{First: lastBallot, Last: lastBallot}}, model.BallotRanges{{First: 5, Last: 5}}
	f.laterApprovals = []api.Event{{Loss: &api.Loss{FirstDecree: 102, LastDecree: 200, Ballot: lastBallot}}}
	f.addItem(503, newWrite(5, 501, "set", "changed"), newWrite(5, 502, "set", "unchanged"), newWrite(5, 503, "set", "other"))
	f.addTables(110, 1, map[string]version{"changed": {"newest", 105}, "unchanged": {"newest", 106}})
	require.Equal(t, []string{
		"changed@105 undecidable", "unchanged@106 undecidable", "other@503 applied", "unchanged@502 undecidable", "changed@501 undecidable",
	}, f.runReplay(t, Options{}))
	expected["other"] = version{"lost503", 1000}
	require.Equal(t, expected, f.keys)
}

func TestWriteOfAnotherBranchIsNeverReplayed(t *testing.T) {
	const foreignBallot = lastBallot + 2
	expected := map[string]version{"newer": {"kept", 8}, "shared": {"kept", 2}}
	f := newFixture(maps.Clone(expected))
	f.loss.OwnBallots, f.loss.RebuildBallot = model.BallotRanges{{Last: lastBallot + 1}}, lastBallot+1
	f.addItem(12, newWrite(lastBallot, 11, "set", "both"), newWrite(lastBallot, 12, "set", "own"))
	f.addItem(501, newWrite(foreignBallot, 9, "set", "newer"), newWrite(foreignBallot, 50, "set", "both"), newWrite(foreignBallot, 501, "set", "absent"))
	f.addTables(6, 1, map[string]version{"shared": {"kept", 2}, "table": {"lost", 6}})
	f.items[len(f.items)-1].LastBallot = foreignBallot
	require.ElementsMatch(t, []string{
		"absent@501 undecidable", "both@50 undecidable", "both@11 undecidable", "newer@9 undecidable", "table@6 undecidable",
		"shared@2 already_present", "own@12 applied",
	}, f.runReplay(t, Options{}))
	expected["own"] = version{"lost12", 1000}
	require.Equal(t, expected, f.keys)
}

func TestReplayOfAWriteAboveTheReportYieldsOnlyToLaterWrites(t *testing.T) {
	f := newFixture(map[string]version{"later": {"kept", 101}, "earlier": {"kept", 5}})
	f.loss.OwnBallots, f.loss.OmittedBallots = model.BallotRanges{{First: lastBallot, Last: lastBallot}}, model.BallotRanges{{First: 5, Last: 5}}
	item := f.addItem(502, newWrite(5, 501, "set", "later"), newWrite(5, 502, "set", "earlier"))
	item.FirstDecree, item.LastDecree = 501, 502
	require.Equal(t, []string{"earlier@502 applied", "later@501 changed_since"}, f.runReplay(t, Options{}))
}

// Both branches have the lost writes' ballot. The kept one has sealed it, and reused its decrees.
func TestWriteThatTheBestCopyHasSealedOffIsNotReplayed(t *testing.T) {
	f := newFixture(map[string]version{"newer": {"kept", 12}})
	f.loss.BestCopy, f.loss.OwnBallots = api.Point{Ballot: lastBallot, Decree: 20}, model.BallotRanges{{Last: lastBallot}}
	f.addItem(15, newWrite(5, 15, "set", "newer"))
	require.Equal(t, []string{"newer@15 undecidable"}, f.runReplay(t, Options{}))
}

// The first approval precedes the forced rebuild. Its decrees cover the write, and only the second report lists the own ballots.
func TestWriteOfAnotherBranchIsNotReplayedUnderAnEarlierApproval(t *testing.T) {
	expected := map[string]version{"newer": {"kept", 8}}
	f := newFixture(maps.Clone(expected))
	f.laterApprovals = []api.Event{{Loss: &api.Loss{
		FirstDecree: 1, LastDecree: 1000, OwnBallots: model.BallotRanges{{Last: lastBallot + 1}}, RebuildBallot: lastBallot + 3,
	}}}
	f.addItem(12, newWrite(lastBallot, 12, "set", "own"))
	f.addItem(50, newWrite(lastBallot+2, 50, "set", "newer"))
	require.Equal(t, []string{"newer@50 undecidable", "own@12 applied"}, f.runReplay(t, Options{}))
	expected["own"] = version{"lost12", 1000}
	require.Equal(t, expected, f.keys)
}

// The history has used decree 8 again. The first approval covers decree 12, and only the second is a contradiction.
func TestContradictionYieldsToLaterWritesUnderAnEarlierApproval(t *testing.T) {
	expected := map[string]version{"newer": {"kept", 8}, "older": {"kept", 4}}
	f := newFixture(maps.Clone(expected))
	f.laterApprovals = []api.Event{{Loss: &api.Loss{FirstDecree: 5, LastDecree: 13, LastBallot: lastBallot}}}
	f.addItem(13, newWrite(lastBallot, 12, "set", "newer"), newWrite(lastBallot, 13, "set", "older"))
	require.Equal(t, []string{"older@13 applied", "newer@12 changed_since"}, f.runReplay(t, Options{}))
	expected["older"] = version{"lost13", 1000}
	require.Equal(t, expected, f.keys)
}
