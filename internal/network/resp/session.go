package resp

import (
	"errors"
	"time"

	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
)

// scope says in which states of a connection a command runs.
type scope uint8

const (
	// scopeData needs authentication and database 0. After MULTI it is queued or refused, like the next two.
	scopeData scope = iota
	// scopeAnyDatabase also runs after a refused SELECT.
	scopeAnyDatabase
	// scopeUnauthenticated also runs before authentication.
	scopeUnauthenticated
	// scopeTransactionEnd needs only authentication.
	scopeTransactionEnd
	// scopeAlways runs in every state.
	scopeAlways
)

func (s scope) needsAuthentication() bool { return s != scopeUnauthenticated && s != scopeAlways }

var (
	errInTransaction = errors.New("ERR command not applied: MULTI was refused, and nothing runs until EXEC or DISCARD")
	errWrongDatabase = errors.New("ERR command not applied: SELECT was refused, and nothing runs until SELECT 0")
)

// session is the state that a client's commands change. A client may send further commands before it reads the
// refusal of such a command, so the refusal changes the state too: those commands must not run with another meaning.
type session struct {
	// protocol is the RESP version: 2 or 3.
	protocol int
	// Until authenticated is set, every read ends at authenticationDeadline, and the number of commands is limited.
	authenticated          bool
	authenticationDeadline time.Time
	unauthenticatedCount   int
	// passwordDigest is that of the last successful AUTH. passwordPolicy, if not nil, has accepted it.
	passwordDigest credentials.PasswordDigest
	passwordPolicy *credentials.Policy
	limits         *credentials.Limits

	transaction      openTransaction
	hasRefusedSelect bool

	hasLowerCaseCommand, hasRequestedNotifications bool

	handshake handshake
	labels    clientLabels
}

func newSession(server *Server) session {
	return session{
		protocol: 2, authenticated: server.endpoint.Credential == nil, authenticationDeadline: time.Now().Add(server.limits.clientTimeout),
	}
}

// checkScope returns the refusal of a command with the given scope, or nil.
func (s *session) checkScope(scope scope) error {
	switch {
	case !s.authenticated && scope.needsAuthentication():
		return errNoAuth
	case s.transaction.phase == multiRefused && scope < scopeTransactionEnd:
		return errInTransaction
	case s.hasRefusedSelect && scope == scopeData:
		return errWrongDatabase
	}
	return nil
}

func handleSelect(c *connection, arguments [][]byte) ([]byte, error) {
	if string(arguments[0]) != "0" {
		return nil, errors.New("ERR DB index is out of range: only database 0 exists")
	}
	c.hasRefusedSelect = false
	return redcon.AppendOK(nil), nil
}

func noteRefusedSelect(c *connection, _ [][]byte) { c.hasRefusedSelect = true }

// noteRefusedClient ends a connection that has asked for no replies: its client would match every later reply to
// the wrong command.
func noteRefusedClient(c *connection, arguments [][]byte) {
	if len(arguments) == 2 && isKeyword(arguments[0], "REPLY") && !isKeyword(arguments[1], "ON") {
		c.quitting = true
	}
}

func handleReset(c *connection, _ [][]byte) ([]byte, error) {
	c.server.slotNotifier.removeSubscriber(c.pipeline)
	c.endTransaction()
	c.session = newSession(c.server)
	return redcon.AppendString(nil, "RESET"), nil
}
