package incident

import (
	"bytes"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// listSectors returns node's sectors that hold data, in the files whose names start with prefix.
func (s *scenario) listSectors(node *sim.Node, prefix string) (selected []fault.Sector) {
	s.t.Helper()
	sectors, err := fault.ListSectors(node.Disk.FS())
	require.NoError(s.t, err)
	for _, sector := range sectors {
		if strings.HasPrefix(sector.File, prefix) {
			selected = append(selected, sector)
		}
	}
	return selected
}

// findLogSectors returns the sectors of node's log that contain key: the first of its frame, and then the
// later copy of its identifiers, if that exists.
func (s *scenario) findLogSectors(node *sim.Node, key string) (selected []fault.Sector) {
	s.t.Helper()
	var name string
	var content []byte
	for _, sector := range s.listSectors(node, "log/") {
		if sector.File != name {
			name, content = sector.File, wal.RemoveStamps(s.readFile(node, sector.File))
		}
		if bytes.Contains(content[sector.Offset:][:vfs.SectorSize], []byte(key)) {
			selected = append(selected, sector)
		}
	}
	return selected
}

func (s *scenario) damageSector(node *sim.Node, sector fault.Sector, mode string) {
	s.t.Helper()
	require.NoError(s.t, fault.DamageSector(node.Disk.FS(), sector, mode, s.seed))
}

// damageFrame damages the log sector that holds the value of the prepared write.
func (s *scenario) damageFrame(node *sim.Node, write *sim.Call, mode string) {
	s.t.Helper()
	sectors := s.findLogSectors(node, write.Key)
	require.Len(s.t, sectors, 2)
	s.damageSector(node, sectors[0], mode)
}

func (s *scenario) listFiles(node *sim.Node, directory string) []string {
	s.t.Helper()
	names, err := node.Disk.FS().List(directory)
	require.NoError(s.t, err)
	return names
}

func (s *scenario) readFile(node *sim.Node, name string) []byte {
	s.t.Helper()
	content, err := vfs.ReadFile(node.Disk.FS(), name)
	require.NoError(s.t, err)
	return content
}
