package wire

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

//msgp:vartuple HolderPing

// HolderPing tests whether a mark holder still accepts Grant. The holder returns it with IsEcho if its run is HolderRun, and it
// has not fenced the grant.
type HolderPing struct {
	Grant     model.GrantID
	HolderRun model.RunID
	// SentAt is on the clock of the grant's run.
	SentAt time.Duration
	IsEcho bool
}
