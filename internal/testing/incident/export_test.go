package incident

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// readExportPage asks the primary of partition 0 for a page of the snapshot 1, and adds its values to values.
func (s *scenario) readExportPage(pageIndex uint64, values map[string]string) (page wire.ExportPage, response wire.Response) {
	call := s.SendExport(s.Nodes[s.GetRecord(0).FindServer().Node], wire.ExportQuery{Snapshot: 1, PageIndex: pageIndex})
	s.waitUntil("the page is answered", func() bool { return call.Answered })
	if call.IsOK() && call.Response.Found {
		require.NoError(s.t, model.Decode(call.Response.Value, &page))
	}
	for operation, err := range model.IterateOperations(page.Records) {
		require.NoError(s.t, err)
		values[string(operation.Key)] = string(operation.Value)
	}
	return page, call.Response
}

const exportedValueSize = 100 << 10

// writeSeveralPages leaves the last key in the log, and the others in a table.
func (s *scenario) writeSeveralPages() (expected map[string]string) {
	s.SetValueSize(exportedValueSize)
	expected = map[string]string{}
	for _, key := range "abcdefgh" {
		if key == 'h' {
			s.flushAllEntries()
		}
		expected[string(key)] = string(s.putKey(string(key)).GetWrittenValue(exportedValueSize))
	}
	s.SetValueSize(8)
	return expected
}

func TestExportReadsOneSnapshotWhileTablesAreReplaced(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		expected, values := s.writeSeveralPages(), map[string]string{}
		position, replaced := s.a.GetReplica(0).GetCommitted(), s.getManifest().Files[0].ID
		page, _ := s.readExportPage(0, values)
		require.False(s.t, page.IsLast)
		s.writeSeveralPages()
		s.putKey("z")
		s.flushAllEntries()
		s.waitUntil("the table is replaced", func() bool { return s.getManifest().Files[len(s.getManifest().Files)-1].ID != replaced })
		s.Run(time.Second)
		s.readExportPage(0, values) // A retry does not advance it.
		page, _ = s.readExportPage(1, values)
		require.True(s.t, page.IsLast)
		require.Equal(s.t, position, page.Position)
		maps.DeleteFunc(values, func(key, _ string) bool { return strings.HasPrefix(key, "parcel") }) // Each scenario starts with those.
		require.True(s.t, maps.Equal(expected, values))
	})
}

func TestSnapshotEnds(t *testing.T) {
	variants := map[string]func(*scenario){
		"idle":        func(s *scenario) { s.Run(31 * time.Second) },
		"new primary": func(s *scenario) { s.dropReplica(s.a) },
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, endSnapshot func(*scenario)) {
		s.writeSeveralPages()
		s.readExportPage(0, map[string]string{})
		endSnapshot(s)
		s.putKey("a")
		_, response := s.readExportPage(1, map[string]string{})
		require.Equal(s.t, []any{wire.StatusOK, false}, []any{response.Status, response.Found})
	})
}

func TestExportShowsNoUncommittedWrite(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeKey()
		interceptMessages(s, s.a.Address(), anyAddress, sim.Drop, hasPreparedEntries)
		s.sendWrite(s.a)
		s.waitUntil("the write has a decree", func() bool { return s.a.GetReplica(0).GetLastDecree() > s.a.GetReplica(0).GetCommitted().Decree })
		s.requireNever(100*time.Millisecond, "a page shows the write", s.SendExport(s.a, wire.ExportQuery{}).IsOK)
	})
}

func TestExportFailsAtALostBlock(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.loseElements()
		_, response := s.readExportPage(0, map[string]string{})
		require.Equal(s.t, wire.StatusDamaged, response.Status)
	})
}
