package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// ServerName is a DNS name in the certificate of every process. A client that verifies it needs no new
// certificates when addresses change.
const ServerName = "salvor"

// newConfig has the cheapest handshake of journal/tls-handshake.md. A restarted process holds no session
// ticket, so tickets would only add work to the handshakes that delay a recovery.
func newConfig(authority *x509.CertPool) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.CurveP256}, RootCAs: authority, ClientCAs: authority,
		ServerName: ServerName, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}

// NewServerConfig returns the configuration of one handshake of a listener, which treats client certificates as
// clientAuth says. The caller applies Policy.CheckPeer.
func (c *Credential) NewServerConfig(clientAuth tls.ClientAuthType) *tls.Config {
	policy := c.GetPolicy()
	result := newConfig(policy.authorityPool)
	result.Certificates, result.ClientAuth = []tls.Certificate{policy.certificate}, clientAuth
	// Most stock clients offer an X25519 key share, and would need a second round trip for another.
	result.CurvePreferences = append(result.CurvePreferences, tls.X25519)
	return result
}

// NewClientConfig returns the configuration of one handshake, which accepts only a process with the role of peer and,
// unless it is empty, the name of peer.
func (c *Credential) NewClientConfig(peer Identity) *tls.Config {
	c.ReloadIfDue()
	policy := c.GetPolicy()
	result := newConfig(policy.authorityPool)
	result.Certificates = []tls.Certificate{policy.certificate}
	result.VerifyConnection = func(state tls.ConnectionState) error {
		if actual := GetPeerIdentity(&state); actual.Role != peer.Role || peer.Name != "" && actual.Name != peer.Name {
			return &tls.CertificateVerificationError{Err: fmt.Errorf("certificate identifies %s, expected %s", actual, peer)}
		}
		if err := c.GetPolicy().CheckPeer(state.VerifiedChains); err != nil {
			return &tls.CertificateVerificationError{Err: err}
		}
		return nil
	}
	return result
}

// LoadRESPClient returns the TLS configuration and the password of a RESP client. Both are zero if the cluster
// has no credentials.
func LoadRESPClient(cluster *config.Cluster) (*tls.Config, string, error) {
	if cluster.Credentials == "" {
		return nil, "", nil
	}
	authorities, err := readAuthorities(cluster)
	if err != nil {
		return nil, "", err
	}
	revocations, err := ReadRevocationLog(cluster)
	if err != nil {
		return nil, "", err
	}
	policy, result := &Policy{files: &files{authorities: authorities}, revocations: map[string]int64{}}, newConfig(newPool(authorities))
	for _, revocation := range revocations {
		policy.addRevocation(revocation)
	}
	result.VerifyConnection = func(state tls.ConnectionState) error { return policy.CheckPeer(state.VerifiedChains) }
	password, err := ReadPassword(cluster)
	return result, password, err
}

// GetPeerIdentity returns the identity in the peer's verified certificate, or the zero Identity if it sent none.
func GetPeerIdentity(state *tls.ConnectionState) Identity {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Identity{}
	}
	return getIdentity(state.VerifiedChains[0][0])
}

// Conn is a TLS connection whose Close never blocks.
type Conn struct {
	*tls.Conn
	// stopWatching is nil unless WatchPeer returned the Conn.
	stopWatching func()
}

// Close sends no close_notify alert, which would wait for a stalled peer. The protocols above detect truncation.
func (c Conn) Close() error {
	if c.stopWatching != nil {
		c.stopWatching()
	}
	return c.NetConn().Close()
}

// GetPeerLimits returns the limits in the certificate of the peer of conn, which is a Conn if the cluster has credentials.
func GetPeerLimits(conn net.Conn) *Limits {
	secured, isSecured := conn.(Conn)
	if !isSecured {
		return nil
	}
	return DecodeLimits(GetPeerIdentity(new(secured.ConnectionState())).Limits)
}

// GetPeerExpiryTime returns when the verified certificate of the peer, or that of its authority, expires.
func (c Conn) GetPeerExpiryTime() time.Time {
	return computeExpiryTime(c.ConnectionState().VerifiedChains)
}
