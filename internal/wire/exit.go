package wire

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple ExitReport

// ExitReport tells the metadata leader which error ends a run.
type ExitReport struct {
	Run   model.RunID
	Error string
}
