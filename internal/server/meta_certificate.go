package server

import (
	"context"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

// certificateCheckInterval also separates two resignations of a member that wins the election again.
const certificateCheckInterval = 3 * time.Second

// watchCertificate gives up the leadership while credential has expired, until ctx ends. The open connections would keep a leader that
// no command or restarted node can reach. It stays if no quorum of the others has valid certificates, since nobody could succeed it.
func (s *metaServer) watchCertificate(ctx context.Context, credential *credentials.Credential) {
	for sleep.ForDuration(ctx, certificateCheckInterval) == nil {
		now := time.Unix(0, s.GetWallTime())
		if credential.GetExpiryTime().After(now) {
			continue
		}
		var term uint64
		var validNames []string
		s.loop.run(func() { term, validNames = s.term, s.service.ListValidCertificates(now) })
		if s.member.ResignToQuorum(term, func(name string) bool { return name != s.name && slices.Contains(validNames, name) }) {
			s.logger.Error("gave up leadership: the certificate has expired", "expiry", credential.GetExpiryTime(), "term", term)
		}
	}
}
