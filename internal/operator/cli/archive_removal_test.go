package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/storage/archive/objectstore"
)

// createDamagedArchive returns the leader's report of a new archive, and the path of its only corrupt object.
func createDamagedArchive(t *testing.T) (report api.Archive, corruptPath string) {
	directory := t.TempDir()
	report = api.Archive{URL: model.ArchiveURL("file://" + directory), Cluster: "1-1"}
	created := archive.New(objectstore.Open(t.Context(), report.URL), report.Cluster, 1)
	require.NoError(t, created.PutDescriptor(&model.Definition{Partitions: 1, NodeNames: []string{"n0"}}))
	require.NoError(t, created.PutRecord(archive.Writer{Ballot: 1}, &model.Record{Ballot: 1, Seals: []model.Seal{{}}}))
	paths, err := filepath.Glob(filepath.Join(directory, report.Cluster, "partitions", "0", "*"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[0], []byte("corrupt"), 0o600))
	return report, paths[0]
}

func TestRemovalOfDamagedObjectsChecksThePartitionsAfterTheScan(t *testing.T) {
	healthy, dead := api.PartitionCounts{Healthy: 1}, api.PartitionCounts{Dead: 1}
	variants := map[string]struct {
		countsBefore, countsAfter api.PartitionCounts
		diagnosed                 []api.PartitionDiagnosis
		isRemovalExpected         bool
		hasUnreadTables           bool
	}{
		"healthy":               {countsBefore: healthy, countsAfter: healthy, isRemovalExpected: true},
		"unread tables":         {countsBefore: healthy, countsAfter: healthy, hasUnreadTables: true},
		"dead":                  {countsBefore: dead, countsAfter: dead},
		"dead after the scan":   {countsBefore: healthy, countsAfter: dead},
		"unreported lost block": {countsBefore: healthy, countsAfter: healthy, diagnosed: []api.PartitionDiagnosis{{State: "healthy"}}},
	}
	for name, variant := range variants {
		t.Run(name, func(t *testing.T) {
			report, corruptPath := createDamagedArchive(t)
			counts := variant.countsBefore
			getStatus := func(api.Request) any {
				status := api.Status{Partitions: counts}
				counts = variant.countsAfter
				return status
			}
			diagnose := func(request api.Request) any {
				check := &api.TableCheck{Covered: request.CheckedPartitions}
				if variant.hasUnreadTables {
					check.Covered = nil
				}
				return api.Diagnosis{Partitions: variant.diagnosed, TableCheck: check}
			}
			startFakeLeader(t, map[string]any{api.PathArchive: report, api.PathStatus: getStatus, api.PathDiagnose: diagnose})
			result := runCommandLine(t, "archive", "verify", "--remove-damaged")
			if variant.isRemovalExpected {
				require.NoFileExists(t, corruptPath, result.stderr)
			} else {
				require.FileExists(t, corruptPath)
				require.Contains(t, result.stderr, "needs every partition writable and intact")
			}
		})
	}
}
