package resp

import (
	"errors"
	"fmt"
	"iter"

	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/router"
)

// maxUnauthenticatedCommands bounds the commands that a connection may send before a successful AUTH.
const maxUnauthenticatedCommands = 32

// maxUnauthenticatedBytes bounds the memory of one such command, so that it takes none of the memory that connections share.
const maxUnauthenticatedBytes = 16 << 10

var errNoAuth = errors.New("NOAUTH authentication is required: send AUTH, or HELLO with AUTH")

// handleAuth knows only the user "default". Without credentials it answers as Redis does without a password.
func handleAuth(c *connection, arguments [][]byte) ([]byte, error) {
	credential := c.server.endpoint.Credential
	switch {
	case len(arguments) == 2 && string(arguments[0]) != "default":
		return nil, errors.New("WRONGPASS this server has no user other than 'default'")
	case credential == nil && len(arguments) == 1:
		return nil, errors.New("ERR AUTH was called with a password, but this server has none configured")
	case credential != nil && !credential.AcceptsPassword(arguments[len(arguments)-1]):
		return nil, errors.New("WRONGPASS invalid password")
	case credential != nil && credential.GetPolicy().CheckRevocations() != nil:
		return nil, fmt.Errorf("TRYAGAIN %w", credentials.ErrLostRevocations)
	}
	c.authenticated, c.passwordDigest, c.passwordPolicy = true, credentials.HashPassword(arguments[len(arguments)-1]), nil
	if credential != nil {
		c.server.forbidEviction(c.client)
		c.limits = credentials.GetPasswordLimits(arguments[len(arguments)-1])
	}
	return redcon.AppendOK(nil), nil
}

// checkKeys refuses a command unless the connection's password permits all of its keys.
func (c *connection) checkKeys(keys iter.Seq2[int, []byte], isWrite bool) error {
	for _, key := range keys {
		if err := c.limits.CheckAccess(key, isWrite); err != nil {
			return fmt.Errorf("%w: %w", router.ErrForbidden, err)
		}
	}
	return nil
}

// recheckPassword ends the connection's authentication, and the connection, once the node no longer accepts its password.
func (c *connection) recheckPassword() error {
	credential := c.server.endpoint.Credential
	if credential == nil || !c.authenticated || credential.GetPolicy() == c.passwordPolicy {
		return nil
	}
	if c.passwordPolicy = credential.GetPolicy(); c.passwordPolicy.AcceptsDigest(c.passwordDigest) {
		return nil
	}
	c.authenticated, c.quitting = false, true
	return errors.New("NOAUTH the password of this connection has been revoked")
}
