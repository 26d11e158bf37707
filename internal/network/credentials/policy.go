package credentials

import (
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

var errRetired = errors.New("its authority is retired")

// Policy is what a Credential presents and accepts at one time. It is immutable, and each change yields a new one.
type Policy struct {
	*files
	// revocations maps each wire.Revocation.Subject to its IssuedThrough.
	revocations map[string]int64
	// applied has the last revocation of each subject, and each earlier one with an Author.
	applied []wire.Revocation
	// lacksRevocations is set while the stored revocations are unreadable, and no other process has replaced them.
	lacksRevocations bool
}

// policyObserver learns of each new Policy.
type policyObserver struct {
	// notify runs under Credential.mutex, and must not block. previous is nil in the first call.
	notify func(previous, current *Policy)
	// connection is nil unless the observer watches one.
	connection *openConnection
}

// GetPolicy returns the current Policy.
func (c *Credential) GetPolicy() *Policy { return c.policy.Load() }

// updatePolicy lets change edit a copy of the Policy, and publishes that if change returns true.
func (c *Credential) updatePolicy(change func(next *Policy) bool) (hasChanged bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := *c.policy.Load()
	if !change(&next) {
		return false
	}
	previous := c.policy.Swap(&next)
	for observer := range c.observers {
		observer.notify(previous, &next)
	}
	return true
}

func (c *Credential) addObserver(observer *policyObserver) (remove func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.observers[observer] = struct{}{}
	observer.notify(nil, c.policy.Load())
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.observers, observer)
	}
}

// CheckPeer returns an error if the verified chains of a peer begin with a revoked certificate, or end with no
// authority that is still trusted. It accepts a peer without a certificate.
func (p *Policy) CheckPeer(chains [][]*x509.Certificate) error {
	isTrusted := func(chain []*x509.Certificate) bool {
		return slices.ContainsFunc(p.authorities, chain[len(chain)-1].Equal)
	}
	switch {
	case len(chains) == 0:
	case p.isRevoked(chains[0][0]):
		return fmt.Errorf("the certificate of %s is revoked", getIdentity(chains[0][0]))
	case !slices.ContainsFunc(chains, isTrusted):
		return fmt.Errorf("the certificate of %s is refused: %w", getIdentity(chains[0][0]), errRetired)
	case !getIdentity(chains[0][0]).Role.isProcess():
		return p.CheckRevocations()
	}
	return nil
}
