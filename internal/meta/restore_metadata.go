package meta

import (
	"errors"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// metadataRebuild is the running `salvor meta rebuild`.
type metadataRebuild struct{}

// RestoreMetadata is `salvor meta rebuild`.
func (l *Leader) RestoreMetadata(_ api.MetaRebuildRequest, done func(api.MetaRebuild, error)) {
	done(api.MetaRebuild{}, errors.New("this build cannot rebuild the metadata"))
}

// handleRebuildReply reports whether message answers a request of the running rebuild.
func (l *Leader) handleRebuildReply(Connection, wire.Message) bool { return l.metadataRebuild != nil }
