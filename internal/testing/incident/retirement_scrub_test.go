package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// replaceCAndScrub leaves C down with the only table, which each of the three members has scrubbed.
func (s *scenario) replaceCAndScrub() (members []*sim.Node) {
	s.holdTable()
	s.waitUntilHealthy()
	s.runTask(wire.TaskScrub)
	return s.getWriteSet()
}

func TestEveryMemberRereadsScrubbedTables(t *testing.T) {
	runScript(t, replacementOptions, func(s *scenario) {
		members := s.replaceCAndScrub()
		// A member that reads its table repairs this sector.
		for index, member := range members {
			sector := getFirstSector(s.getManifest().Files[0])
			sector.Offset += int64(index) * s.getManifest().Files[0].BlockSize
			s.damageSector(member, sector, fault.ModeZero)
		}
		s.startNodes(s.c)
		s.waitForRetirement()
		require.ElementsMatch(s.t, members, s.getWriteSet())
		scrub := s.runTask(wire.TaskScrub)
		require.Zero(s.t, scrub.BlocksRepaired+scrub.BlocksUnrepairable)
	})
}

func TestFormerCopySuppliesABlockThatWentBadAfterTheScrub(t *testing.T) {
	runScript(t, replacementOptions, func(s *scenario) {
		s.replaceCAndScrub()
		s.damageBlock(s.getManifest().Files[0], 1)
		s.startNodes(s.c)
		s.verifyRestoredKeys()
	})
}

func TestScrubBeforeAPowerCutDoesNotCountAsVerification(t *testing.T) {
	runScript(t, replacementOptions, func(s *scenario) {
		s.replaceCAndScrub()
		s.hideBadBlock()
		s.startNodes(s.c)
		s.waitForRetirement()
		scrub := s.runTask(wire.TaskScrub)
		require.Zero(s.t, scrub.BlocksRepaired+scrub.BlocksUnrepairable)
	})
}
