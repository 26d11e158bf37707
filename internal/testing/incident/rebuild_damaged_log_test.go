package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Bad sectors take all that a and b have logged since c was dropped, so every record that they still have names c.
func TestRebuildProvesNothingWithLogsThatLostRecordsToBadSectors(t *testing.T) {
	modes := map[string]string{"flipped bits": fault.ModeFlip, "read errors": fault.ModeEIO}
	runVariants(t, withoutRemoteMarks, modes, func(s *scenario, mode string) {
		s.Run(fileCheckPeriod)
		images := map[*sim.Node]fault.Image{s.a: s.a.Disk.Snapshot(), s.b: s.b.Disk.Snapshot()}
		s.dropReplica(s.c)
		s.writeKeys(8)
		s.waitForIdleDisks()
		s.killNodes(s.a, s.b)
		for target, image := range images {
			for name, offsets := range s.listChangedLogSectors(target, image) {
				for _, offset := range offsets {
					s.damageSector(target, fault.Sector{File: name, Offset: offset}, mode)
				}
			}
		}
		s.loseMetadata()
		s.rebuildMetadata()
		s.requireNever(waitTimeout, "a seal", s.watchForSeal())
	})
}

func TestReadOnlyRunIsUnheardInARebuild(t *testing.T) {
	runVariants(t, withoutRemoteMarks, logFileDamages, func(s *scenario, damage func(*scenario, *sim.Call)) {
		write := s.writeUntilReclamation()
		s.killNodes(s.Nodes...)
		damage(s, write)
		s.loseMetadata()
		require.Equal(s.t, getNames(s.a), s.rebuildMetadata().Unheard)
	})
}

func TestLogWithLostRecordsIsUnheardInARebuildUntilItsNextAssignment(t *testing.T) {
	variants := map[string]sim.Fate{"without an assignment": sim.Drop, "after an assignment": sim.Deliver}
	runVariants(t, withoutRemoteMarks, variants, func(s *scenario, fate sim.Fate) {
		writes := s.writeKeys(2)
		s.waitForIdleDisks()
		s.killNodes(s.Nodes...)
		for _, sector := range s.findLogSectors(s.a, writes[0].Key) {
			s.damageSector(s.a, sector, fault.ModeFlip)
		}
		interceptMessages[*wire.Assignment](s, sim.Meta, s.a.Address(), fate, nil)
		s.a.Start()
		s.Run(fileCheckPeriod)
		s.killNodes(s.a)
		s.restoreNetwork()
		s.loseMetadata()
		if unheard := s.rebuildMetadata().Unheard; fate == sim.Drop {
			require.Equal(s.t, getNames(s.a), unheard)
		} else {
			require.Empty(s.t, unheard)
		}
	})
}
