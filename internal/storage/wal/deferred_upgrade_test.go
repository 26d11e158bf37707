package wal

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func TestIncident67LogWithoutACatalogOpensOnAFullDisk(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		disk, model := newDisk(), newLogModel()
		model.records, model.prepared = []Record{commitRecord(t, &Log{fs: disk.FS()}, 300)}, 1
		disk.SetFreeBytes(new(int64(0)))
		log, visited, replay := openLog(t, disk.FS(), smallOptions)
		model.checkReplay(t, visited, replay)
		require.Zero(t, replay.ID)
		_, damagedCount, err := log.Verify()
		require.NoError(t, err)
		require.Zero(t, damagedCount)

		disk.SetFreeBytes(nil)
		disk.FailFromMutation(rapid.IntRange(1, 80).Draw(t, "step"))
		for _, run := range rapid.SliceOfN(rapid.Custom(generateOperation), 4, 20).Draw(t, "operations") {
			if run(log, model) != nil {
				break
			}
		}
		require.NoError(t, disk.CutPower(fault.PowerCut{Torn: true, Seed: rapid.Uint64().Draw(t, "seed")}))
		checkRecovery(t, disk, model)
		_, _, err = readCatalog(disk.FS())
		require.NoError(t, err)
	})
}
