package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func (s *scenario) damageCatalog(target *sim.Node, mode string) {
	s.t.Helper()
	sectors := s.listSectors(target, "log/catalog")
	require.Len(s.t, sectors, 2)
	require.Greater(s.t, sectors[1].Offset-sectors[0].Offset, int64(vfs.SectorSize), "the copies are adjacent")
	for _, sector := range sectors {
		s.damageSector(target, sector, mode)
	}
}

func TestIncident62LogWithoutAReadableCatalogIsNoWitness(t *testing.T) {
	modes := map[string]string{"zeroed": fault.ModeZero, "read error": fault.ModeEIO}
	runVariants(t, sim.Options{}, modes, func(s *scenario, mode string) {
		writes := s.writeKeys(150)
		s.cutPower(s.a, s.b)
		s.killNodes(s.c)
		for _, target := range []*sim.Node{s.a, s.b} {
			activeSegment := s.findLogSectors(target, writes[len(writes)-1].Key)[0].File
			require.NoError(s.t, target.Disk.FS().Remove(activeSegment))
			s.damageCatalog(target, mode)
			target.HasLostSyncedWrites = true
		}
		s.startNodes(s.a, s.b)
		for _, survivor := range s.requireUnproven(s.c).Survivors {
			require.False(s.t, survivor.Witness)
		}
		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.requireValues(writes...)
		s.verifyLosslessRecovery()
	})
}

func TestIncident62MarkerOrMarkReplacesAnUnreadableCatalog(t *testing.T) {
	runVariants(t, sim.Options{}, verifiedShutdowns, func(s *scenario, shutDown shutdown) {
		s.buildHistories(shutDown)
		s.damageCatalog(s.a, fault.ModeZero)
		s.startNodes(s.a)
		s.waitForReader(s.a)
		s.startNodes(s.b, s.c)
		s.verifyLosslessRecovery()
	})
}
