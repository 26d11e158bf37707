package resp

import (
	"errors"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// errNoDefinition refuses a command on several keys. Its atomicity depends on the key hash and on the cluster version.
var errNoDefinition = newRefusal(errors.New("the node has not registered, so it cannot group the keys by partition"))

// RequireDefinition refuses the commands that are split by partition until SetDefinition.
func (s *Server) RequireDefinition() { s.lacksDefinition.Store(true) }

// SetDefinition applies the cluster ports, the lease and the key hash of definition.
func (s *Server) SetDefinition(definition *model.Definition) {
	s.definition.Store(definition)
	s.SetLease(definition.Settings.Lease)
	s.router.PresumeKeyHash(definition.KeyHash)
	s.lacksDefinition.Store(false)
}
