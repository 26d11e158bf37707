package damage

import (
	"bytes"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// wordSize is the length of a part of a value that no other value contains.
const wordSize = 8

func (c *testCluster) listSectors(target *sim.Node) []fault.Sector {
	sectors, err := fault.ListSectors(target.Disk.FS())
	require.NoError(c.t, err)
	return sectors
}

// readSector returns a sector with margin bytes on each side.
func (c *testCluster) readSector(target *sim.Node, sector fault.Sector, margin int64) []byte {
	content, err := vfs.ReadFile(target.Disk.FS(), sector.File)
	require.NoError(c.t, err)
	return wal.RemoveStamps(content)[max(0, sector.Offset-margin):min(int64(len(content)), sector.Offset+vfs.SectorSize+margin)]
}

// containsValue reports whether content holds a word of the value of size bytes that write set.
func containsValue(content []byte, write *sim.Call, size int) bool {
	for word := range slices.Chunk(write.GetWrittenValue(size)[wordSize:], wordSize) { // The first word is a small number.
		if bytes.Contains(content, word) {
			return true
		}
	}
	return false
}

// findLogSectors returns the sectors of target's log that hold part of the value of size bytes that write set.
func (c *testCluster) findLogSectors(target *sim.Node, write *sim.Call, size int) (found []fault.Sector) {
	value, fileSystem := write.GetWrittenValue(size), target.Disk.FS()
	names, err := fileSystem.List("log")
	require.NoError(c.t, err)
	for _, name := range names {
		content, err := vfs.ReadFile(fileSystem, "log/"+name)
		require.NoError(c.t, err)
		wal.RemoveStamps(content)
		// A sector boundary can split only one of the two words.
		offset := max(bytes.Index(content, value[wordSize:2*wordSize]), bytes.Index(content, value[2*wordSize:3*wordSize]))
		if offset >= 0 {
			found = append(found, fault.Sector{File: "log/" + name, Offset: int64(offset - offset%vfs.SectorSize)})
		}
	}
	require.NotEmpty(c.t, found, "the log of n%d lacks the value of %s", target.ID, write.Key)
	return found
}

// listBlockSectors returns the one or two sectors that store a block of a table of partition 0.
func (c *testCluster) listBlockSectors(file *model.TableFile, block int64) (sectors []fault.Sector) {
	layout, err := table.NewLayout(file)
	require.NoError(c.t, err)
	for _, offset := range layout.GetOffsets(block) {
		sectors = append(sectors, fault.Sector{File: table.GetKey(0, file).GetPath(true), Offset: offset})
	}
	return sectors
}

// damageSectors damages each sector in a random mode.
func (c *testCluster) damageSectors(target *sim.Node, sectors []fault.Sector) {
	for _, sector := range sectors {
		require.NoError(c.t, fault.DamageSector(target.Disk.FS(), sector, fault.Modes[c.random.IntN(len(fault.Modes))], c.random.Uint64()))
	}
}

func (c *testCluster) inspectNode(target *sim.Node) *node.Inspection {
	c.t.Helper()
	inspection, err := target.Inspect()
	require.NoError(c.t, err)
	return inspection
}

// requireIntactDisks cuts the power, and requires that no disk holds damage. It does not rely on the scrub.
func (c *testCluster) requireIntactDisks() {
	c.t.Helper()
	c.cutPowerOfAll()
	for _, target := range c.Nodes {
		inspection := c.inspectNode(target)
		require.False(c.t, inspection.Log.DamageFound, "log of n%d", target.ID)
		for _, replica := range inspection.Replicas {
			require.Empty(c.t, replica.BadTables, "n%d", target.ID)
			require.False(c.t, hasDamagedEntries(replica), "n%d: %+v", target.ID, replica.Evidence)
		}
		for _, sector := range c.listSectors(target) {
			if kind := getFileKind(sector.File); sector.Offset == 0 && (kind == "identity" || kind == "log" || kind == "quarantine") {
				_, degraded, err := vfs.ReadMirrored(target.Disk.FS(), sector.File)
				require.NoError(c.t, err)
				require.False(c.t, degraded, "%s of n%d", sector.File, target.ID)
			}
		}
	}
}

func hasDamagedEntries(replica node.InspectedReplica) bool {
	return slices.ContainsFunc(replica.Evidence.Spans, func(span model.Span) bool { return span.Damaged })
}

// getFileKind returns the extension of a file's name, or else the first element of its path.
func getFileKind(name string) string {
	if _, extension, found := strings.Cut(name, "."); found {
		return extension
	}
	directory, _, _ := strings.Cut(name, "/")
	return directory
}
