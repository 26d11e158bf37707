package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
)

// channelRoles lists who may use each channel.
var channelRoles = map[Channel]struct {
	listener credentials.Role
	dialers  []credentials.Role
}{
	ChannelLive:    {credentials.RoleNode, []credentials.Role{credentials.RoleNode}},
	ChannelBulk:    {credentials.RoleNode, []credentials.Role{credentials.RoleNode}},
	ChannelClient:  {credentials.RoleNode, []credentials.Role{credentials.RoleNode, credentials.RoleClient}},
	ChannelMeta:    {credentials.RoleMeta, []credentials.Role{credentials.RoleNode}},
	ChannelRouting: {credentials.RoleMeta, []credentials.Role{credentials.RoleNode, credentials.RoleClient}},
	ChannelRaft:    {credentials.RoleMeta, []credentials.Role{credentials.RoleMeta}},
}

// authenticateListener runs the dialer's side of TLS. It returns the connection to use or, with an error, to close.
func (e *Endpoint) authenticateListener(plain net.Conn, address string, sent, received hello) (net.Conn, error) {
	peer := credentials.Identity{Role: channelRoles[sent.channel].listener, Name: sent.receiver}
	var buffer *recordBuffer
	if sent.channel == ChannelBulk {
		buffer = &recordBuffer{Conn: plain}
		plain = buffer
	}
	config := e.Credential.NewClientConfig(peer)
	secured := tls.Client(plain, config)
	echoed, err := readHello(secured)
	if err == nil && echoed != sent {
		err = fmt.Errorf("%w: listener received hello %+v, dialer sent %+v", ErrMismatch, echoed, sent)
	}
	var conn net.Conn = e.Credential.WatchListener(secured, address, config)
	if buffer != nil {
		conn = batchingConn{Conn: conn, buffer: buffer, omitsBlockChecksums: received.software.Max >= model.UnchecksummedBlocksVersion}
	}
	return conn, classifyTLSError(err)
}

// authenticateDialer runs the listener's side of TLS. It returns the connection to use or, with an error, to close.
func (e *Endpoint) authenticateDialer(plain net.Conn, received hello) (net.Conn, error) {
	config := e.Credential.NewServerConfig(tls.RequireAndVerifyClientCert)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := e.Credential.GetPolicy().CheckPeer(state.VerifiedChains); err != nil {
			return fmt.Errorf("%w: %w", ErrMismatch, err)
		}
		return authorizeDialer(credentials.GetPeerIdentity(&state), received)
	}
	secured := tls.Server(plain, config)
	err := writeHello(secured, received)
	return e.Credential.WatchPeer(secured), classifyTLSError(err)
}

func authorizeDialer(identity credentials.Identity, received hello) error {
	expectedSender := identity.Name
	if identity.Role == credentials.RoleClient {
		expectedSender = ""
	}
	switch {
	case !slices.Contains(channelRoles[received.channel].dialers, identity.Role):
		return fmt.Errorf("%w: %s may not use channel %d", ErrMismatch, identity, received.channel)
	case received.sender != expectedSender:
		return fmt.Errorf("%w: dialer has the name %q and the certificate of %s", ErrMismatch, received.sender, identity)
	}
	return nil
}

// classifyTLSError marks a refused certificate, of either side, with ErrMismatch.
func classifyTLSError(err error) error {
	alert, isOpError := errors.AsType[*net.OpError](err)
	if isOpError && alert.Op == "remote error" || errors.As(err, new(*tls.CertificateVerificationError)) {
		return fmt.Errorf("%w: %w", ErrMismatch, err)
	}
	return err
}
