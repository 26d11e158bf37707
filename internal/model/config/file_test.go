package config

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

const sampleFile = `version: 1
id: a1b2
partitions: 64
settings:
  lease: 500ms
  cache_size: 1.5GiB
metas:
  - {name: m0, address: "10.0.0.1:7400", admin_address: "10.0.0.1:7401"}
nodes:
  - name: n0
    rack: r0
    address: db0.internal:7400
    client_address: db0.internal:6379
  - {name: n1, rack: r1, address: "[fd00::1]:7400", client_address: "[fd00::1]:6379"}
  - {name: n2, rack: 007, address: "10.0.0.3:7400", client_address: "10.0.0.3:6379"}
`

func newLoopbackCluster(nodeCount int) *Cluster {
	cluster := NewCluster(120 * nodeCount)
	cluster.AddLoopbackProcesses(3, nodeCount, 3, func(index int) int { return 20000 + index })
	return cluster
}

func TestOmittedFieldsKeepDefaults(t *testing.T) {
	cluster, err := parseCluster("cluster.yaml", []byte(sampleFile))
	require.NoError(t, err)
	expected := DefaultSettings()
	expected.Lease, expected.CacheSize = 500*time.Millisecond, 3<<29
	require.Equal(t, expected, cluster.Settings)
	require.Equal(t, RecoveryAuto, cluster.Recovery)
	require.Equal(t, "007", cluster.Nodes[2].Rack)

	id, exists := cluster.FindNode("n2")
	require.True(t, exists)
	require.EqualValues(t, 2, id)
	_, exists = cluster.FindNode("m0")
	require.False(t, exists)
	_, exists = cluster.FindMeta("m0")
	require.True(t, exists)
}

func TestEditorVariantsReadAlike(t *testing.T) {
	expected, err := parseCluster("cluster.yaml", []byte(sampleFile))
	require.NoError(t, err)
	for name, text := range map[string]string{
		"crlf":             strings.ReplaceAll(sampleFile, "\n", "\r\n"),
		"bom":              "\uFEFF" + sampleFile,
		"bom and comment":  "\uFEFF# Comment\r\n" + sampleFile,
		"document markers": "---\n" + sampleFile + "---\n",
		"null field":       sampleFile + "recovery:\n",
		"quoted number":    strings.Replace(sampleFile, "64", `"64"`, 1),
		"leading zero":     strings.Replace(sampleFile, "64", "064", 1),
	} {
		actual, err := parseCluster("cluster.yaml", []byte(text))
		require.NoError(t, err, name)
		require.Equal(t, expected, actual, name)
	}
}

func TestErrorsNameFileLineAndField(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"lease:", "leese:", `c.yaml:5: settings: unknown field "leese"; expected one of lease, `},
		{"rack: r1", "rak: r1", `c.yaml:14: nodes[1]: unknown field "rak"`},
		{"500ms", "500", "c.yaml:5: settings.lease: expected a duration"},
		{"500ms", "0s", "c.yaml:5: settings.lease: expected a positive value"},
		{"500ms", "1m", "c.yaml:5: settings.isolation_timeout: expected at least the lease"},
		{"1.5GiB", "1,5GiB", "c.yaml:6: settings.cache_size: expected a size"},
		{"1.5GiB", "96", "c.yaml:6: settings.cache_size: expected at least 16KiB, found 96B"},
		{"64", "4.800", "c.yaml:3: partitions: expected a decimal integer"},
		{"64", "[64]", "c.yaml:3: partitions: expected a scalar, found a list"},
		{"64", "1048577", "c.yaml:3: partitions: expected 1 to 1048576, found 1048577"},
		{"64", "64\npartitions: 65", `c.yaml:4: field "partitions" is already set on line 3`},
		{"64", "64\nrecovery: never", "c.yaml:4: recovery: expected auto or manual"},
		{"version: 1", "version: 2", "c.yaml:1: version: expected 1, found 2"},
		{"a1b2", "../x", "c.yaml:2: id: expected 1 to 63"},
		{"name: n1", "name: m0", `c.yaml:14: nodes[1].name: "m0" names two processes`},
		{"    rack: r0\n", "", "c.yaml:10: nodes[0].rack: expected 1 to 63"},
		{"db0.internal:6379", "db0.internal", "c.yaml:13: nodes[0].client_address: expected HOST:PORT"},
		{"db0.internal:6379", "0.0.0.0:6379", "c.yaml:13: nodes[0].client_address: expected an address that peers can dial"},
		{`"10.0.0.3:6379"`, `"10.0.0.3:6379", cluster_client_port: 7400`, `nodes[2].cluster_client_port: "10.0.0.3:7400" is already an address of n2`},
		{"10.0.0.3:6379", "10.0.0.1:7401", `c.yaml:15: nodes[2].client_address: "10.0.0.1:7401" is already an address of m0`},
		{"  - {name: n2", "#", "c.yaml:10: nodes: expected 3 to 4096 nodes, found 2"},
		{"nodes:", strings.Repeat("  - {name: m1}\n", 9) + "nodes:", "c.yaml:8: metas: expected 1 to 9 metadata members with at least one voter, found 10"},
		{"metas:", "---\nmetas:", "c.yaml:7: expected one YAML document"},
		{"  lease", "\tlease", "c.yaml: invalid syntax: yaml: line 5: found character that cannot start any token; replace tabs"},
		{sampleFile, "# Empty\n", "c.yaml: the file holds no YAML document"},
	} {
		_, err := parseCluster("c.yaml", []byte(strings.Replace(sampleFile, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestLoadRefusesOversizedFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	require.NoError(t, os.Truncate(path, maxFileSize+1))
	_, err := Load(path)
	require.ErrorContains(t, err, "limited to 16MiB")
}

func TestSaveThenLoadIsIdentity(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	propertytest.Check(t, func(t *rapid.T) {
		cluster := newLoopbackCluster(rapid.IntRange(3, 20).Draw(t, "nodeCount"))
		names := rapid.OneOf(rapid.StringMatching(`[A-Za-z0-9][A-Za-z0-9._-]{0,8}`),
			rapid.SampledFrom([]string{"null", "no", "1e3", "010"}))
		cluster.ID, cluster.Nodes[0].Rack = names.Draw(t, "id"), names.Draw(t, "rack")
		cluster.Settings = cluster.Settings.ApplyOverrides(Settings{
			ReplaceAfter: time.Duration(rapid.Int64Min(0).Draw(t, "replaceAfter")),
			LogSize:      ByteSize(rapid.Int64Range(int64(model.MinSettingSize), 1<<50).Draw(t, "logSize")),
		})
		cluster.Settings.MarkHolders = model.HolderCount(rapid.IntRange(0, model.MaxHolderCount).Draw(t, "markHolders"))
		require.NoError(t, cluster.Save(path))
		loaded, err := Load(path)
		require.NoError(t, err)
		require.Equal(t, cluster, loaded)
	})
}

func TestSaveRefusesInvalidCluster(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	require.ErrorContains(t, NewCluster(8).Save(path), "metas: expected 1 to 9")
	require.NoFileExists(t, path)
}

func FuzzParseCluster(f *testing.F) {
	f.Add([]byte(sampleFile))
	f.Add([]byte("nodes: &a [*a, *a]"))
	f.Fuzz(func(t *testing.T, data []byte) {
		cluster, err := parseCluster("cluster.yaml", data)
		if err != nil {
			require.ErrorContains(t, err, "cluster.yaml")
			return
		}
		encoded, err := cluster.encodeYAML()
		require.NoError(t, err)
		decoded, err := parseCluster("cluster.yaml", encoded)
		require.NoError(t, err)
		require.Equal(t, cluster, decoded)
	})
}

func BenchmarkLoad(b *testing.B) {
	for _, nodeCount := range []int{400, 1000} {
		b.Run(fmt.Sprint(nodeCount), func(b *testing.B) {
			path := filepath.Join(b.TempDir(), "cluster.yaml")
			require.NoError(b, newLoopbackCluster(nodeCount).Save(path))
			b.ReportAllocs()
			for b.Loop() {
				_, err := Load(path)
				require.NoError(b, err)
			}
		})
	}
}
