package leadership

import (
	"errors"
	"fmt"
)

// ErrNotBootstrapped refuses an operation of a service that has no definition.
var ErrNotBootstrapped = errors.New("the metadata service is empty. For a new cluster, run `salvor bootstrap`. " +
	"If the cluster has held data, stop its processes and check that their data directories are mounted")

// ErrNotLeader ends an operation whose leadership has ended. The operation may be repeated on the next leader.
var ErrNotLeader = errors.New("the metadata member is not the leader, or is not ready")

// ErrRolledBack refuses an operation of a service that has lost entries.
var ErrRolledBack = errors.New("the metadata service was rolled back or lost, and decides nothing")

// A new leader presumes each registered run alive until it hears from it, or a lease has passed.
//
// Invariant: a presumption may delay a decision. It feeds no answer to an operator, and changes no record. CheckReady
// enforces that for every command, and the planner for every partition. Only the routes keep a presumed server, as a
// follower's do, because that server checks its own role and lease.

// ErrNodesUnheard is the ErrNotLeader of a leader that answers within about one lease.
var ErrNodesUnheard = fmt.Errorf("the new leader has yet to hear from some nodes, or to declare them down: %w", ErrNotLeader)

// WaitError is the answer of a leader that cannot complete a request yet. It matches ErrNotLeader, so callers repeat the request.
type WaitError string

func (e WaitError) Error() string { return string(e) }

func (WaitError) Unwrap() error { return ErrNotLeader }

// DisputeError refuses an operation while the leader cannot pass a higher service epoch. It matches WaitError, because that may end
// by itself, and ErrRolledBack, because the same operations are exempt.
type DisputeError string

func (e DisputeError) Error() string { return string(e) }

func (e DisputeError) Unwrap() []error { return []error{WaitError(e), ErrRolledBack} }
