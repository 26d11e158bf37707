// Package report turns stored events, recovery decisions and the detector's verdicts into the text and the JSON
// structures that operators read. It changes no state.
package report

import (
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Source supplies the replicated state, and the name that owns each node ID.
type Source interface {
	GetState() *metastate.State
	GetNodeName(node model.NodeID) string
}

// Reporter writes the reports that need a Source.
type Reporter struct {
	source  Source
	ballots *atomic.Pointer[ballotSummary]
}

// NewReporter returns a Reporter that reads source at each call.
func NewReporter(source Source) Reporter { return Reporter{source, &atomic.Pointer[ballotSummary]{}} }

// GetNodeNames returns the name of each of nodes, and never nil.
func (r Reporter) GetNodeNames(nodes []model.NodeID) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = r.source.GetNodeName(node)
	}
	return names
}

// ToTime converts a stored time to UTC.
func ToTime(unixNanoseconds int64) time.Time { return time.Unix(0, unixNanoseconds).UTC() }

// ToPoint converts position to its JSON structure.
func ToPoint(position model.Position) api.Point {
	return api.Point{Ballot: position.Ballot, Decree: position.Decree}
}
