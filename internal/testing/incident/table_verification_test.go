package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

var loneSurvivorOptions = sim.Options{Configure: func(settings *config.Settings) {
	disableMarks(settings)
	keepEntriesInLog(settings)
}}

// cutPowerWithBadBlock writes a table, cuts the power of every node, and damages one data block on b.
func (s *scenario) cutPowerWithBadBlock() []*sim.Call {
	writes := s.writeTable(40)
	file := s.getManifest().Files[0]
	s.cutPower(s.Nodes...)
	s.damageSector(s.b, fault.Sector{File: table.GetKey(0, &file).GetPath(true), Offset: vfs.SectorSize}, fault.ModeFlip)
	return writes
}

func (s *scenario) waitForVerifiedReport() *api.Loss {
	s.t.Helper()
	for deadline := s.Now() + waitTimeout; ; s.Run(quietPeriod) {
		loss := s.diagnosePartition(0).Loss
		require.NotNil(s.t, loss)
		if !loss.HasUnverifiedTables() {
			return loss
		}
		require.Less(s.t, s.Now(), deadline, "the tables are not verified: %+v", loss.Tables)
	}
}

// listSafeWrites returns those of writes that `diagnose --keys` calls safe.
func (s *scenario) listSafeWrites(writes []*sim.Call) (safe []*sim.Call) {
	s.t.Helper()
	diagnosis, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.Diagnosis, error)) { leader.Diagnose(nil, done) })
	require.NoError(s.t, err)
	var approvals []api.Approval
	for _, event := range s.GetLeader().GetHistory(0).Approvals {
		approvals = append(approvals, api.Approval{Event: event})
	}
	index := triage.NewLossIndex(&diagnosis, approvals)
	for _, write := range writes {
		receipt := &api.Point{Ballot: write.Response.Ballot, Decree: write.Response.Decree}
		if !index.AssessKey(triage.KeyQuery{Key: api.Text(write.Key), Receipt: receipt}).AtRisk {
			safe = append(safe, write)
		}
	}
	return safe
}

func TestKeysReportedAsSafeAreReadableAfterTheApproval(t *testing.T) {
	modes := map[string]string{}
	for _, mode := range fault.Modes {
		modes[mode] = mode
	}
	runVariants(t, loneSurvivorOptions, modes, func(s *scenario, mode string) {
		s.RequireReadableSafeKeys()
		writes := append(s.writeTable(120), s.writeKeys(3)...)
		s.cutPower(s.Nodes...)
		_, err := s.b.Disk.Corrupt(fault.Corruption{Sectors: 4, Mode: mode, Files: "table", Seed: s.seed})
		require.NoError(s.t, err)
		s.startNodes(s.b)
		s.Run(3 * observationPeriod) // No operator asks for the verification.

		safe, loss := s.listSafeWrites(writes), s.diagnosePartition(0).Loss
		require.NotEmpty(s.t, safe)
		s.approveLoss(0, loss)
		s.waitForReader(s.b)
		for _, write := range writes {
			s.Get(write.Key)
		}
		require.NoError(s.t, s.Err())
		require.Positive(s.t, s.Coverage["unreadable key after an approval"])
		s.requireValues(safe...)
	})
}

func TestUnverifiedReportCallsNoKeySafeAndCanBeApproved(t *testing.T) {
	runScript(t, loneSurvivorOptions, func(s *scenario) {
		writes := s.cutPowerWithBadBlock()
		s.Filter = func(_, _ sim.Address, message wire.Message) sim.Fate {
			if _, isRequest := message.(*wire.VerifyTables); isRequest {
				return sim.Drop
			}
			return sim.Deliver
		}
		s.startNodes(s.b)
		diagnosis := s.diagnosePartition(0)
		require.Equal(s.t, triage.ImpactUnverified, triage.ClassifyLoss(diagnosis.Loss, diagnosis.Survivors))
		require.Empty(s.t, s.listSafeWrites(writes))

		s.approveLoss(0, diagnosis.Loss)
		s.waitForReader(s.b)
		s.Run(observationPeriod)
		require.Empty(s.t, s.listSafeWrites(writes))

		s.Filter = nil
		s.Run(2 * observationPeriod)
		safe := s.listSafeWrites(writes)
		require.NotEmpty(s.t, safe)
		require.Less(s.t, len(safe), len(writes))
		s.requireValues(safe...)
	})
}

func TestScrubNamesTheLostBlocksOfADeadPartition(t *testing.T) {
	runScript(t, sim.Options{Configure: loneSurvivorOptions.Configure}, func(s *scenario) {
		s.cutPowerWithBadBlock()
		s.startNodes(s.b)
		state := s.runTask(wire.TaskScrub)
		loss := s.diagnosePartition(0).Loss
		require.Len(s.t, loss.KeyRanges, 1)
		require.EqualValues(s.t, 1, state.BlocksUnrepairable)
		require.Equal(s.t, []api.LostBlock{{CopyLocation: api.CopyLocation{Node: getName(s.b)}, KeyRange: loss.KeyRanges[0]}}, state.LostBlocks)
		require.False(s.t, loss.HasUnverifiedTables())
	})
}

func TestVerificationSurvivesAnOutageOfTheMetadata(t *testing.T) {
	runScript(t, loneSurvivorOptions, func(s *scenario) {
		s.cutPowerWithBadBlock()
		s.startNodes(s.b)
		loss := s.waitForVerifiedReport()
		s.DeposeLeader(0)
		s.Run(time.Minute)
		s.ElectLeader()
		s.waitUntil("b has a lease", s.b.HasLease)
		require.Equal(s.t, loss.Tables, s.diagnosePartition(0).Loss.Tables)
	})
}

func TestBlockThatALoneSurvivorLacksIsReadableOnceASecondCopyReturns(t *testing.T) {
	runScript(t, loneSurvivorOptions, func(s *scenario) {
		writes := s.writeTable(40)
		file := s.getManifest().Files[0]
		s.cutPower(s.Nodes...)
		s.damageSector(s.a, fault.Sector{File: table.GetKey(0, &file).GetPath(true), Offset: vfs.SectorSize}, fault.ModeFlip)
		s.startNodes(s.a)
		require.NotEmpty(s.t, s.waitForVerifiedReport().KeyRanges)
		s.startNodes(s.c)
		s.waitForWriteSet(s.a, s.c)
		s.requireValues(writes...)
	})
}

func TestReportOmitsTheBlocksOfTablesThatTheApprovalReplaces(t *testing.T) {
	runScript(t, loneSurvivorOptions, func(s *scenario) {
		writes := s.writeTable(40)
		file := s.getManifest().Files[0]
		s.dropReplica(s.c)
		for slices.Contains(s.getManifest().Files, file) {
			writes = append(writes, s.writeTable(40)...)
		}
		s.Run(observationPeriod)
		s.cutPower(s.Nodes...)
		s.damageSector(s.c, fault.Sector{File: table.GetKey(0, &file).GetPath(true), Offset: vfs.SectorSize}, fault.ModeFlip)
		s.damageBlock(file, 1) // The power cut may have undone its deletion.
		s.startNodes(s.b, s.c)
		s.waitUntil("c has found its bad block", func() bool { return countLostBlocks(s.c) > 0 })
		loss := s.waitForVerifiedReport()
		require.Empty(s.t, loss.KeyRanges)
		s.approveLoss(0, loss)
		s.waitForWriteSet(s.b, s.c)
		s.requireValues(writes...)
	})
}

func TestReportIsUnverifiedIfTheArchiveSuppliesData(t *testing.T) {
	runVariants(t, donorOptions, map[string]bool{"stale copy": true, "no copy": false}, func(s *scenario, keepsStaleCopy bool) {
		writes := s.writeTable(10)
		s.dropReplica(s.c)
		writes = append(writes, s.writeTable(40)...)
		require.NoError(s.t, s.SyncArchive())
		s.a.Wipe()
		s.b.Wipe()
		if !keepsStaleCopy {
			s.c.Wipe()
		}
		s.startNodes(s.Nodes...)
		s.requireStaysDead()
		s.Run(3 * observationPeriod)
		require.True(s.t, s.diagnosePartition(0).Loss.HasUnverifiedTables())
		require.Empty(s.t, s.listSafeWrites(writes))
	})
}

func TestNoKeyIsSafeUntilAnApprovedRestoreHasReadItsTables(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		writes := []*sim.Call{s.writeArchivedHistory()}
		s.wipeReplicas()
		s.startNodes(s.Nodes...)
		_, err := s.SetRebuild(api.RebuildChange{Paused: new(true)})
		require.NoError(s.t, err)
		s.approveFromArchive(writes[0])
		s.Run(3 * observationPeriod)
		require.Empty(s.t, s.listSafeWrites(writes))

		_, err = s.SetRebuild(api.RebuildChange{Paused: new(false)})
		require.NoError(s.t, err)
		s.waitUntilHealthy()
		require.Equal(s.t, writes, s.listSafeWrites(writes))
	})
}

func TestReportIsVerifiedIfTheArchiveSuppliesNothing(t *testing.T) {
	runScript(t, sim.Options{Configure: func(settings *config.Settings) {
		configureDonor(settings)
		disableMarks(settings)
	}}, func(s *scenario) {
		writes := s.writeTable(40)
		require.NoError(s.t, s.SyncArchive())
		s.cutPower(s.Nodes...)
		s.startNodes(s.b)
		s.waitForVerifiedReport()
		require.Equal(s.t, writes, s.listSafeWrites(writes))
	})
}
