package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// setCertificateLifetime makes the certificates of nodes expire after lifetime, which may be negative.
func (s *scenario) setCertificateLifetime(lifetime time.Duration, nodes ...*sim.Node) {
	leader := s.GetLeader()
	for _, node := range nodes {
		leader.SetCertificateExpiry(getName(node), time.Unix(0, leader.Driver.GetWallTime()).Add(lifetime))
	}
}

func (s *scenario) isServedByFormerBackup() bool { return s.getServer() == s.b || s.getServer() == s.c }

// handoffPeriod exceeds the time for which a partition stays unchanged before a handoff.
const handoffPeriod = 35 * time.Second

func TestNodeWithAnExpiredCertificateLosesItsPrimaries(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeKey()
		s.setCertificateLifetime(handoffPeriod, s.a)
		s.Run(handoffPeriod - time.Second)
		require.Equal(s.t, s.a, s.getServer())
		s.waitUntil("a backup serves", s.isServedByFormerBackup)
		s.waitForWriteSet(s.a, s.b, s.c)
		s.requireValues(write)

		ballot := s.GetRecord(0).Ballot
		s.Run(handoffPeriod)
		require.Equal(s.t, ballot, s.GetRecord(0).Ballot)
		s.setCertificateLifetime(year, s.a)
		s.waitUntil("the renewed node serves", func() bool { return s.getServer() == s.a })
		s.verifyLosslessRecovery()
	})
}

// A successor could not connect to the other members, whereas the primary has open connections.
func TestPrimaryWithAnExpiredCertificateStaysWithoutTwoValidOnes(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.Run(handoffPeriod)
		ballot := s.GetRecord(0).Ballot
		s.setCertificateLifetime(0, s.a)
		s.setCertificateLifetime(2*time.Second, s.b, s.c)
		s.Run(5 * time.Second)
		s.setCertificateLifetime(year, s.b)
		s.Run(5 * time.Second)
		require.Equal(s.t, ballot, s.GetRecord(0).Ballot)

		s.setCertificateLifetime(year, s.c)
		s.waitUntil("a backup serves", s.isServedByFormerBackup)
	})
}

func TestPrimaryDoesNotReturnToAnExpiredNodeWhenASecondOneExpires(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.setCertificateLifetime(0, s.a)
		s.Run(handoffPeriod)
		s.waitUntil("a backup serves", s.isServedByFormerBackup)
		ballot, backup := s.GetRecord(0).Ballot, s.b
		if s.getServer() == s.b {
			backup = s.c
		}
		s.setCertificateLifetime(0, backup)
		s.Run(handoffPeriod)
		require.Equal(s.t, ballot, s.GetRecord(0).Ballot)
	})
}

func TestFailoverChoosesANodeWithAnExpiredCertificate(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.setCertificateLifetime(0, s.a)
		s.Run(handoffPeriod)
		s.waitUntil("a backup serves", s.isServedByFormerBackup)
		s.waitForWriteSet(s.a, s.b, s.c)
		write, primary := s.writeKey(), s.getServer()
		s.dropReplica(primary)
		s.requireValues(write)
		knownbug.ExpectSymptom(s.t, 5505, s.getServer() == s.a, "the node with the expired certificate serves again")
	})
}
