package load

import (
	"errors"
	"fmt"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

// Prefixes under which errors are counted. errorClasses has further ones.
const (
	// PrefixCorrupt is a get whose value failed verification.
	PrefixCorrupt = "CORRUPT"
	PrefixDamaged = "DAMAGED"
	// prefixTimeout is an operation that failed after the whole timeout.
	prefixTimeout = "TIMEOUT"
	// prefixUnsent is an operation that the generator did not send, because it was a whole timeout late.
	prefixUnsent = "UNSENT"
)

// errWrongPassword is a RESP connection's refused handshake, which precedes its commands.
var errWrongPassword = errors.New("the node refused the password")

// errAborted is the EXEC of a transaction of which the node has refused a command.
var errAborted = errors.New("the node refused a command of the transaction")

// errNoReply is a RESP command that the client gave up on, or whose connection broke.
var errNoReply = errors.New("no valid reply")

type errorClass struct {
	err    error
	prefix string
	// outcome is that of a write.
	outcome history.Outcome
}

// errorClasses begins with the class of an error that matches no other.
var errorClasses = []errorClass{
	{errNoReply, "UNKNOWN", history.NoReply},
	{client.ErrUnknown, "UNKNOWN", history.Unknown},
	{client.ErrUnavailable, "UNAVAILABLE", history.Failed},
	{client.ErrReadOnly, "READONLY", history.Failed},
	{client.ErrTryAgain, "TRYAGAIN", history.Failed},
	{client.ErrDamaged, PrefixDamaged, history.Failed},
	{client.ErrInvalid, "ERR", history.Failed},
	{errAborted, "EXECABORT", history.Failed},
	{errWrongPassword, "WRONGPASS", history.Failed},
}

func classifyError(err error) errorClass {
	for _, class := range errorClasses {
		if errors.Is(err, class.err) {
			return class
		}
	}
	return errorClasses[0]
}

// convertRESPError wraps the error of the class that a reply's prefix names.
func convertRESPError(err error) error {
	prefix, _, _ := strings.Cut(err.Error(), " ")
	for _, class := range errorClasses[1:] {
		if errors.As(err, new(redis.Error)) && strings.TrimSuffix(prefix, ":") == class.prefix {
			return fmt.Errorf("%w: %w", class.err, err)
		}
	}
	return fmt.Errorf("%w: %w", errNoReply, err)
}
