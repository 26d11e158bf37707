package router

import (
	"errors"
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Error classes. Every error of a Router matches exactly one, and its text begins with the RESP prefix.
var (
	ErrUnavailable    = errors.New("UNAVAILABLE no proven replica")
	ErrReadOnly       = errors.New("READONLY write not applied")
	ErrTryAgain       = errors.New("TRYAGAIN request not applied")
	ErrDamaged        = errors.New("DAMAGED no copy can supply a block")
	ErrUnknown        = errors.New("UNKNOWN the write may have been applied")
	ErrInvalid        = errors.New("ERR invalid request")
	ErrForbidden      = errors.New("NOPERM request not applied")
	ErrWrongType      = command.ErrWrongType
	ErrCrossPartition = errors.New("CROSSSLOT keys of several partitions")
)

// Causes that accompany a class.
var (
	// ErrClosed is the cause for a request that a closed Router ended or refused.
	ErrClosed = errors.New("client is closed")
	// ErrOverloaded is the cause for a request that the Router has refused for its own limits or its node's.
	ErrOverloaded = errors.New("overloaded: too many pending requests")

	errNoRoutes      = errors.New("no metadata member has sent routes")
	errReconfiguring = errors.New("partition is reconfiguring")
	errNoReplica     = errors.New("partition has no proven replica")
	errLoneReplica   = errors.New(wire.LoneReplicaDetail)
	errUndecidable   = errors.New("an approved loss may include the write, or its receipt is no longer stored")
)

// requestError formats its text on demand, because an outage fails many requests under the Router's mutex.
type requestError struct {
	class     error
	partition model.PartitionID
	// node is the name of the node concerned, or empty.
	node string
	// cause may be nil.
	cause error
}

func (e *requestError) Error() string {
	text := fmt.Sprintf("%v: partition %d", e.class, e.partition)
	if e.node != "" {
		text += " on " + e.node
	}
	if e.cause != nil {
		text += ": " + e.cause.Error()
	}
	return text
}

func (e *requestError) Is(target error) bool { return target == e.class }

func (e *requestError) Unwrap() error { return e.cause }

// retryTimeoutError is errNoResponse for a call whose previous attempt has failed with previousCause.
type retryTimeoutError struct{ previousCause error }

func (e retryTimeoutError) Error() string {
	return fmt.Sprintf("%v; the previous attempt: %v", errNoResponse, e.previousCause)
}

// classifyStatus returns the error class of a refused request that has had no effect.
func classifyStatus(status wire.Status) error {
	switch status {
	case wire.StatusUnavailable:
		return ErrUnavailable
	case wire.StatusReadOnly:
		return ErrReadOnly
	case wire.StatusDamaged:
		return ErrDamaged
	case wire.StatusInvalid:
		return ErrInvalid
	case wire.StatusForbidden:
		return ErrForbidden
	default:
		return ErrTryAgain
	}
}

// describeResponse returns the cause of a response whose status is not wire.StatusOK, or nil.
func describeResponse(response *wire.Response) error {
	switch {
	case response.Detail != "":
		return errors.New(response.Detail)
	case response.Status == wire.StatusWrongNode:
		return errReconfiguring
	}
	return nil
}
