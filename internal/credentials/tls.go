package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/config"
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

// NewServerConfig returns the configuration of a listener, which treats client certificates as clientAuth says.
func (c *Credential) NewServerConfig(clientAuth tls.ClientAuthType) *tls.Config {
	result := newConfig(c.authority)
	result.Certificates, result.ClientAuth = []tls.Certificate{c.certificate}, clientAuth
	// Most stock clients offer an X25519 key share, and would need a second round trip for another.
	result.CurvePreferences = append(result.CurvePreferences, tls.X25519)
	return result
}

// NewClientConfig returns a configuration that accepts only a process with the role of peer and, unless it is
// empty, the name of peer.
func (c *Credential) NewClientConfig(peer Identity) *tls.Config {
	result := newConfig(c.authority)
	result.Certificates = []tls.Certificate{c.certificate}
	result.VerifyConnection = func(state tls.ConnectionState) error {
		if actual := GetPeerIdentity(&state); actual.Role != peer.Role || peer.Name != "" && actual.Name != peer.Name {
			return &tls.CertificateVerificationError{Err: fmt.Errorf("certificate identifies %s, expected %s", actual, peer)}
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
	authority, err := readAuthority(cluster)
	if err != nil {
		return nil, "", err
	}
	password, err := ReadPassword(cluster)
	return newConfig(authority), password, err
}

// GetPeerIdentity returns the identity in the peer's verified certificate, or the zero Identity if it sent none.
func GetPeerIdentity(state *tls.ConnectionState) Identity {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Identity{}
	}
	return getIdentity(state.VerifiedChains[0][0])
}

// Conn is a TLS connection whose Close never blocks.
type Conn struct{ *tls.Conn }

// Close sends no close_notify alert, which would wait for a stalled peer. The protocols above detect truncation.
func (c Conn) Close() error { return c.NetConn().Close() }
