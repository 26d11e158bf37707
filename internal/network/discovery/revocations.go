package discovery

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// revocationTimeout bounds the delay of a command or client whose members are silent.
	revocationTimeout = time.Second
	// RevocationInterval separates the later requests of a client for the revocations.
	RevocationInterval = 30 * time.Second
)

// FetchRevocations gives the credential of a command or a client the revocations that the members and some nodes know. It returns once
// most members have answered, so that a revoked one cannot hide its revocation, or after revocationTimeout. Later answers apply too.
func (d *Directory) FetchRevocations(ctx context.Context) {
	roles := d.pickProcesses(processNodeCount)
	senders, timeout := make(chan credentials.Identity, len(roles)), time.After(revocationTimeout)
	for address, role := range roles {
		go func() { senders <- d.fetchRevocationsOf(ctx, address, role) }()
	}
	members := map[string]bool{}
	for range roles {
		select {
		case sender := <-senders:
			if sender.Role == credentials.RoleMeta {
				members[sender.Name] = true
			}
		case <-timeout:
			return
		}
		if 2*len(members) > len(d.ListMembers()) && !d.credential.HasUnprovenRevocations() {
			return
		}
	}
}

// FollowRevocations keeps the credential of a client current until ctx ends. It asks two random processes at a time, which spreads the
// handshakes of many clients.
func (d *Directory) FollowRevocations(ctx context.Context) {
	askedAt := time.Now().Add(-rand.N(RevocationInterval))
	for sleep.ForDuration(ctx, credentials.ReloadInterval) == nil {
		if d.credential.ReloadIfDue(); time.Since(askedAt) < RevocationInterval {
			continue
		}
		askedAt = time.Now()
		roles := d.pickProcesses(commandNodeCount)
		addresses := slices.Collect(maps.Keys(roles))
		for _, index := range rand.Perm(len(addresses))[:min(2, len(addresses))] {
			go d.fetchRevocationsOf(ctx, addresses[index], roles[addresses[index]])
		}
	}
}

// fetchRevocationsOf returns the identity of the process at address, or zero if that has sent no revocations.
func (d *Directory) fetchRevocationsOf(ctx context.Context, address string, role credentials.Role) credentials.Identity {
	ctx, cancel := context.WithTimeout(ctx, SearchInterval)
	defer cancel()
	var revocations []wire.Revocation
	state, err := d.CallProcess(ctx, address, d.newTLSConfig(role), api.PathRevocations, nil, &revocations)
	if err != nil {
		return credentials.Identity{}
	}
	sender := credentials.GetPeerIdentity(state)
	d.credential.ApplyRelayedRevocations(sender, revocations)
	return sender
}
