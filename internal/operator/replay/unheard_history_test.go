package replay

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// The entries are of an unheard rebuild. The checkpoint has later writes under lower decrees, which a second approval has lost.
func TestWriteAboveTheReportSupersedesNoCheckpointOfAHigherBallot(t *testing.T) {
	expected := map[string]version{"changed": {"kept", 101}, "unchanged": {"kept", 5}}
	f := newFixture(maps.Clone(expected))
	f.loss.OwnBallots = &api.BallotRange{First: lastBallot, Last: lastBallot}
	f.laterApprovals = []api.Event{{Loss: &api.Loss{FirstDecree: 102, LastDecree: 200, Ballot: lastBallot}}}
	f.addItem(503, newWrite(5, 501, "set", "changed"), newWrite(5, 502, "set", "unchanged"), newWrite(5, 503, "set", "other"))
	f.addTables(110, 1, map[string]version{"changed": {"newest", 105}, "unchanged": {"newest", 106}})
	require.Equal(t, []string{"other@503 applied", "unchanged@502 undecidable", "changed@501 undecidable"}, f.runReplay(t, Options{}))
	expected["other"] = version{"lost503", 1000}
	require.Equal(t, expected, f.keys)
}
