package credentials

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"slices"
	"time"
)

// A connection between processes outlasts a rotation only if both ends prove that they hold certificates of the new authority.
// Closing them all would drop replicas from their write sets. So the dialer opens another connection with its new certificate, and
// both sides name the earlier ones by their bindings. Whoever has only a retired certificate can complete no such handshake.

// RetirementDelay is how long a connection between processes may still be reauthenticated once its authority is retired.
const RetirementDelay = 15 * time.Second

// Binding identifies one TLS connection. Only its two ends can compute it.
type Binding string

// openConnection is what a policyObserver knows of a connection. Credential.mutex guards it.
type openConnection struct {
	binding    Binding
	peerChains [][]*x509.Certificate
	// address is the listener's, and presented the certificate that this side has shown last. Only a dialer has them.
	address   string
	presented *x509.Certificate
}

func (o *openConnection) getPeer() Identity { return getIdentity(o.peerChains[0][0]) }

// WatchPeer takes over conn, and closes it once CheckPeer refuses its peer, or the certificate of a client or command expires.
// A client also closes its connections to members when its certificate is renewed, because their warning rests on the handshake.
func (c *Credential) WatchPeer(conn *tls.Conn) Conn { return c.WatchListener(conn, "", nil) }

// WatchListener is WatchPeer for a connection to address, which was dialed with config.
func (c *Credential) WatchListener(conn *tls.Conn, address string, config *tls.Config) Conn {
	state := conn.ConnectionState()
	if !state.HandshakeComplete || len(state.VerifiedChains) == 0 {
		return Conn{Conn: conn}
	}
	material, _ := state.ExportKeyingMaterial("EXPORTER-salvor-binding", nil, 32) // TLS 1.3 always has it.
	open := &openConnection{binding: Binding(hex.EncodeToString(material)), peerChains: state.VerifiedChains, address: address}
	if config != nil {
		open.presented = config.Certificates[0].Leaf
	}
	closeIfRefused := func() {
		c.mutex.Lock()
		err := c.GetPolicy().CheckPeer(open.peerChains)
		c.mutex.Unlock()
		if err != nil {
			_ = conn.NetConn().Close()
		}
	}
	peer, closeConn := open.getPeer(), func() { _ = conn.NetConn().Close() }
	removeObserver := c.addObserver(&policyObserver{connection: open, notify: func(_, current *Policy) {
		if err := current.CheckPeer(open.peerChains); errors.Is(err, errRetired) && c.Role.isProcess() && peer.Role.isProcess() {
			time.AfterFunc(RetirementDelay, closeIfRefused)
		} else if err != nil {
			go closeIfRefused()
		} else if c.Role == RoleClient && peer.Role == RoleMeta && open.presented != nil && !open.presented.Equal(current.certificate.Leaf) {
			go closeConn()
		}
	}})
	if peer.Role.isProcess() {
		return Conn{conn, removeObserver}
	}
	expiry := time.AfterFunc(time.Until(computeExpiryTime(state.VerifiedChains)), closeConn)
	return Conn{conn, func() {
		expiry.Stop()
		removeObserver()
	}}
}

// ErrExpired is the result of CheckExpiry.
var ErrExpired = errors.New("the certificate has expired since the handshake")

// CheckExpiry returns ErrExpired if the verified chains of a client or command have expired at now.
func CheckExpiry(chains [][]*x509.Certificate, now time.Time) error {
	if len(chains) > 0 && now.After(computeExpiryTime(chains)) && !getIdentity(chains[0][0]).Role.isProcess() {
		return ErrExpired
	}
	return nil
}

// WatchRequest calls cancel once CheckPeer refuses chains, until stop is called. cancel must not block.
func (c *Credential) WatchRequest(chains [][]*x509.Certificate, cancel func()) (stop func()) {
	return c.addObserver(&policyObserver{notify: func(_, current *Policy) {
		if current.CheckPeer(chains) != nil {
			cancel()
		}
	}})
}

// Listener is a process that a Credential has dialed.
type Listener struct {
	Identity
	Address string
}

// ListOutdatedConnections returns the dialed connections on which either side has shown no certificate of the newest authority. It
// returns none while the credential itself lacks one.
func (c *Credential) ListOutdatedConnections() map[Listener][]Binding {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	policy, outdated := c.GetPolicy(), map[Listener][]Binding{}
	isCurrent := func(certificate *x509.Certificate) bool {
		return bytes.Equal(certificate.AuthorityKeyId, policy.authorities[len(policy.authorities)-1].SubjectKeyId)
	}
	if !isCurrent(policy.certificate.Leaf) {
		return nil
	}
	for observer := range c.observers {
		if open := observer.connection; open != nil && open.presented != nil && (!isCurrent(open.presented) || !isCurrent(open.peerChains[0][0])) {
			listener := Listener{open.getPeer(), open.address}
			outdated[listener] = append(outdated[listener], open.binding)
		}
	}
	return outdated
}

// Reauthenticate follows the statement of the process with chains that it is the other end of the connections with bindings. It
// returns those that are open to a process of that identity. presented is the certificate that a dialer has shown to that process.
func (c *Credential) Reauthenticate(bindings []Binding, chains [][]*x509.Certificate, presented *x509.Certificate) (found []Binding) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	peer := getIdentity(chains[0][0])
	if !peer.Role.isProcess() || c.GetPolicy().CheckPeer(chains) != nil {
		return nil
	}
	for observer := range c.observers {
		if open := observer.connection; open != nil && slices.Contains(bindings, open.binding) && open.getPeer() == peer {
			open.peerChains, open.presented, found = chains, presented, append(found, open.binding)
		}
	}
	return found
}

// ListPeerExpiries returns, by name, the earliest expiry of the certificates with role on open connections.
func (c *Credential) ListPeerExpiries(role Role) map[string]time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	expiries := make(map[string]time.Time)
	for observer := range c.observers {
		if observer.connection == nil {
			continue
		}
		peer, expiry := observer.connection.getPeer(), computeExpiryTime(observer.connection.peerChains)
		if known, isKnown := expiries[peer.Name]; peer.Role == role && (!isKnown || expiry.Before(known)) {
			expiries[peer.Name] = expiry
		}
	}
	return expiries
}
