package meta

import (
	"fmt"
	"slices"
)

// A new leader presumes each registered run alive until it hears from it, or a lease has passed.
//
// Invariant: a presumption may delay a decision. It feeds no answer to an operator, and changes no record. CheckReady
// enforces that for every command, and the planner for every partition. Only the routes keep a presumed server, as a
// follower's do, because that server checks its own role and lease.

// ErrNodesUnheard is the ErrNotLeader of a leader that answers within about one lease.
var ErrNodesUnheard = fmt.Errorf("the new leader has yet to hear from some nodes, or to declare them down: %w", ErrNotLeader)

func (l *Leader) hasPresumedNodes() bool {
	return slices.ContainsFunc(l.sessions, func(s *session) bool { return s.health == healthPresumed })
}
