package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

var errRetired = errors.New("its authority is retired")

// Policy is what a Credential presents and accepts at one time. It is immutable, and each change yields a new one.
type Policy struct {
	*files
	// revocations maps each wire.Revocation.Subject to its IssuedThrough.
	revocations map[string]int64
}

// policyObserver learns of each new Policy.
type policyObserver struct {
	// notify runs under Credential.mutex, and must not block. previous is nil in the first call.
	notify func(previous, current *Policy)
	// peerChains is set for an open connection.
	peerChains [][]*x509.Certificate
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
	}
	return nil
}

// WatchPeer takes over conn, whose handshake is complete, and closes it once CheckPeer refuses its peer. A connection
// to a process outlasts the retirement of its authority: closing them all would drop replicas from their write sets.
func (c *Credential) WatchPeer(conn *tls.Conn) Conn {
	chains := conn.ConnectionState().VerifiedChains
	return Conn{conn, c.addObserver(&policyObserver{peerChains: chains, notify: func(_, current *Policy) {
		err := current.CheckPeer(chains)
		if isExempt := errors.Is(err, errRetired) && getIdentity(chains[0][0]).Role.isProcess(); err != nil && !isExempt {
			go func() { _ = conn.NetConn().Close() }()
		}
	}})}
}

// ListPeerExpiries returns, by name, the earliest expiry of the certificates with role on open connections.
func (c *Credential) ListPeerExpiries(role Role) map[string]time.Time {
	c.mutex.Lock()
	observers := slices.Collect(maps.Keys(c.observers))
	c.mutex.Unlock()
	expiries := make(map[string]time.Time)
	for _, observer := range observers {
		if len(observer.peerChains) == 0 {
			continue
		}
		peer, expiry := getIdentity(observer.peerChains[0][0]), computeExpiryTime(observer.peerChains)
		if known, isKnown := expiries[peer.Name]; peer.Role == role && (!isKnown || expiry.Before(known)) {
			expiries[peer.Name] = expiry
		}
	}
	return expiries
}
