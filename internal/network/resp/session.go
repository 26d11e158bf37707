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
	// scopeData needs authentication, database 0 and no transaction.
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

	hasRefusedMulti, hasRefusedSelect bool

	hasLowerCaseCommand, hasRequestedNotifications bool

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
	case !s.authenticated && scope.needsAuthentication():
		return errNoAuth
	case s.hasRefusedMulti && scope < scopeTransactionEnd:
		return errInTransaction
	case s.hasRefusedSelect && scope == scopeData:
		return errWrongDatabase
	}
	return nil
}

func handleMulti(*connection, [][]byte) ([]byte, error) {
	return nil, errors.New("ERR MULTI is not supported: send the pipeline without a transaction")
}

// adaptMultiRefusal returns the reply to a refused MULTI. go-redis stops reading at an error there, and would take the
// transaction's other replies for those of later commands. It learns of the refusal from EXEC, or loses its connection.
func (c *connection) adaptMultiRefusal(refusal []byte) []byte {
	if c.isGoRedis() && c.authenticated {
		return redcon.AppendOK(nil)
	}
	c.quitting = c.quitting || c.isGoRedis()
	return refusal
}

// noteRefusedTransactionEnd lets a client authenticate after a transaction that was refused with NOAUTH.
func noteRefusedTransactionEnd(c *connection, _ [][]byte) {
	c.hasRefusedMulti = c.hasRefusedMulti && c.authenticated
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
	c.session = newSession(c.server)
	return redcon.AppendString(nil, "RESET"), nil
}
