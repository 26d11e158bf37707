package resp

import (
	"errors"
	"time"

	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
)

// scope says in which states of a connection a command runs. Each scope includes the states of the earlier ones.
type scope uint8

const (
	// scopeData needs authentication, database 0 and no transaction.
	scopeData scope = iota
	// scopeAnyDatabase also runs after a refused SELECT.
	scopeAnyDatabase
	// scopeUnauthenticated also runs before authentication.
	scopeUnauthenticated
	// scopeAlways also runs after a refused MULTI.
	scopeAlways
)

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

	hasRefusedMulti, hasRefusedSelect bool

	labels clientLabels
	slots  slotTracker
}

func newSession(server *Server) session {
	return session{
		protocol: 2, authenticated: server.endpoint.Credential == nil, authenticationDeadline: time.Now().Add(server.limits.clientTimeout),
	}
}

// checkScope returns the refusal of a command with the given scope, or nil.
func (s *session) checkScope(scope scope) error {
	switch {
	case s.hasRefusedMulti && scope < scopeAlways:
		return errInTransaction
	case !s.authenticated && scope < scopeUnauthenticated:
		return errNoAuth
	case s.hasRefusedSelect && scope == scopeData:
		return errWrongDatabase
	}
	return nil
}

func handleMulti(*connection, [][]byte) ([]byte, error) {
	return nil, errors.New("ERR MULTI is not supported: send the pipeline without a transaction")
}

func noteRefusedMulti(c *connection, _ [][]byte) {
	c.hasRefusedMulti = true
	// Some clients stop reading at this error. They discard the connection only if they see that more replies follow.
	c.pipeline.setCorked(true)
}

func handleExec(c *connection, _ [][]byte) ([]byte, error) {
	if !c.hasRefusedMulti {
		return nil, errors.New("ERR EXEC without MULTI")
	}
	c.hasRefusedMulti = false
	return nil, errors.New("EXECABORT Transaction discarded: MULTI is not supported, and no command was applied")
}

func handleDiscard(c *connection, _ [][]byte) ([]byte, error) {
	if !c.hasRefusedMulti {
		return nil, errors.New("ERR DISCARD without MULTI")
	}
	c.hasRefusedMulti = false
	return redcon.AppendOK(nil), nil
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
	previous := c.session
	c.session = newSession(c.server)
	if !previous.authenticated {
		c.authenticationDeadline, c.unauthenticatedCount = previous.authenticationDeadline, previous.unauthenticatedCount
	}
	return redcon.AppendString(nil, "RESET"), nil
}
