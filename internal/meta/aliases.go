package meta

import (
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/members"
)

// A driver needs no import of a component.

const TickInterval = leadership.TickInterval

type (
	Driver        = leadership.Driver
	Connection    = leadership.Connection
	WaitError     = leadership.WaitError
	MemberContact = members.Contact
)

var (
	ErrNotLeader       = leadership.ErrNotLeader
	ErrNodesUnheard    = leadership.ErrNodesUnheard
	ErrNotBootstrapped = leadership.ErrNotBootstrapped
	ErrRolledBack      = leadership.ErrRolledBack
)
