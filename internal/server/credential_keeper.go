package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// credentialKeeper reloads the credential of a process, and stores its revocations. It never uses the event loop or
// the metadata service's log, so it works during a replay and without a quorum.
type credentialKeeper struct {
	process *Process
	// cancelPresentation ends the handshakes for the previous certificate. It is nil before the first renewal.
	cancelPresentation context.CancelFunc

	storeMutex sync.Mutex
	// stored is what both copies in revocationFile hold.
	stored []wire.Revocation
}

// newCredentialKeeper applies the stored revocations. If they are unreadable, the other processes supply them again.
func newCredentialKeeper(process *Process) *credentialKeeper {
	k := &credentialKeeper{process: process}
	revocations, isDegraded, err := readRevocations(process.FS)
	if err != nil {
		process.Logger.Error("the stored revocations are unreadable, so clients and operators are refused until another process has sent them", "error", err)
		process.Credential.NoteLostRevocations()
	}
	if process.Credential.AddRevocations(revocations...); !isDegraded {
		k.stored = revocations
	}
	return k
}

func (k *credentialKeeper) maintainCredential(ctx context.Context) {
	for sleep.ForDuration(ctx, credentials.ReloadInterval) == nil {
		failure := ""
		if err := errors.Join(k.reloadFiles(ctx), k.rereadRevocations(), k.storeRevocations(), k.process.Credential.CheckOwnCertificate()); err != nil {
			failure = err.Error()
		}
		if k.process.Credential.SetFailure(failure) && failure != "" {
			k.process.Logger.Error("the credentials need an operator", "error", failure)
		}
	}
}

func (k *credentialKeeper) reloadFiles(ctx context.Context) error {
	credential := k.process.Credential
	previousExpiry := credential.GetExpiryTime()
	hasChanged, err := credential.Reload()
	if policy := credential.GetPolicy(); hasChanged {
		k.process.Logger.Info("reloaded the credentials",
			"expires", credential.GetExpiryTime(), "issuer", policy.GetIssuer(), "authorities", policy.ListAuthorities())
	}
	if !credential.GetExpiryTime().Equal(previousExpiry) {
		k.presentCertificate(ctx)
	}
	return err
}

// presentCertificate makes one successful handshake with each member, which learns of a renewal in no other way.
func (k *credentialKeeper) presentCertificate(ctx context.Context) {
	if k.cancelPresentation != nil {
		k.cancelPresentation()
	}
	ctx, k.cancelPresentation = context.WithCancel(ctx)
	for _, member := range k.process.directory.ListMembers() {
		go func() {
			for !k.presentToMember(ctx, member.Name) && sleep.ForDuration(ctx, credentials.ReloadInterval) == nil {
			}
		}()
	}
}

// presentToMember reports whether the named member has seen the certificate, or is no longer one.
func (k *credentialKeeper) presentToMember(ctx context.Context, name string) bool {
	channel := transport.ChannelMeta
	if k.process.Credential.Role == credentials.RoleMeta {
		channel = transport.ChannelRaft
	}
	for _, member := range k.process.directory.ListMembers() {
		if member.Name == name {
			conn, err := k.process.newEndpoint().Dial(ctx, name, member.Address, channel)
			if err == nil {
				_ = conn.Close()
			}
			return err == nil
		}
	}
	return true
}

// rereadRevocations ends the refusal of clients if the unreadable file has become readable, or an operator has deleted it.
func (k *credentialKeeper) rereadRevocations() error {
	lossErr := k.process.Credential.GetPolicy().CheckRevocations()
	if lossErr == nil {
		return nil
	}
	revocations, _, err := readRevocations(k.process.FS)
	if err != nil {
		return fmt.Errorf("%w; if none has any, delete the file %q in its data directory, and repeat each 'salvor revoke'", lossErr, revocationFile)
	}
	k.process.Credential.RestoreRevocations(revocations)
	return nil
}

// storeRevocations keeps an unreadable file until the process has all revocations again.
func (k *credentialKeeper) storeRevocations() error {
	k.storeMutex.Lock()
	defer k.storeMutex.Unlock()
	policy := k.process.Credential.GetPolicy()
	current := policy.ListRevocations()
	if isComplete := policy.CheckRevocations() == nil; !isComplete || slices.Equal(current, k.stored) {
		return nil
	}
	if err := writeRevocations(k.process.FS, current); err != nil {
		return fmt.Errorf("store the revocations: %w", err)
	}
	k.stored = current
	return nil
}

// exchangeRevocations returns conn.Receive for a connection between a node and a member, on which nothing has been sent. Until the
// connection fails, both sides send and apply each other's revocations. onApplied runs after those of each message are applied.
func exchangeRevocations(
	credential *credentials.Credential, peer credentials.Identity, conn *transport.Conn, onApplied func(),
) (receive func() (wire.Message, error)) {
	if credential == nil {
		return conn.Receive
	}
	stopSending := credential.FollowRevocations(func(all []wire.Revocation) { conn.Send(&wire.Revocations{Revocations: all}) })
	hasReceived := false
	return func() (wire.Message, error) {
		for {
			message, err := conn.Receive()
			if err != nil {
				stopSending()
				return message, err
			}
			received, isRevocations := message.(*wire.Revocations)
			if !isRevocations && !hasReceived { // A peer sends its revocations first, unless it has none.
				credential.ApplyRelayedRevocations(peer, nil)
			}
			if hasReceived = true; !isRevocations {
				return message, nil
			}
			credential.ApplyRelayedRevocations(peer, received.Revocations)
			onApplied()
		}
	}
}
