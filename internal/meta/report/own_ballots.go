package report

import (
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// ownTermMargin is the number of further elections after which a saved report puts new writes at risk.
const ownTermMargin = 32

// AddOwnBallots sets loss.OwnBallots if loss, which may be nil, is the report of a rebuilt record, and returns loss. No decree
// limit bounds a history that follows an unheard rebuild, but that history has other terms. A rebuild removes the approved
// reports, so each one follows the present term offset.
func (r Reporter) AddOwnBallots(loss *api.Loss) *api.Loss {
	state := r.source.GetState()
	if loss == nil || state.TermOffset == 0 || loss.LastDecreeSource != recovery.SourceDecreeLimit || loss.LastBallot != 0 ||
		loss.LastDecree < loss.FirstDecree+metastate.UnknownDecreeLead/2 {
		return loss
	}
	loss.OwnBallots = &api.BallotRange{
		First: model.Ballot((state.TermOffset + 1) * model.BallotsPerTerm),
		Last:  model.Ballot((state.Applied.Term+ownTermMargin+1)*model.BallotsPerTerm - 1),
	}
	return loss
}
