package transfer

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

// model drives a primary and a backup, and compares their reads with a map.
type model struct {
	cluster  *testCluster
	manifest *proto.Manifest
	content  map[string]string
	// approved holds the keys that lay in an accepted range after their last write. Each is either absent
	// or has its last value.
	approved   map[string]bool
	accepted   []proto.LostBlock
	compaction *table.Compaction
	// hasLoss is set once a block has been damaged on both nodes.
	hasLoss bool
	// entries holds every entry; that of decree d has the index d-1.
	entries []proto.Entry
	// olderCopy is an earlier manifest whose files are retained.
	olderCopy *proto.Manifest
}

func newKeyGenerator() *rapid.Generator[string] {
	return rapid.StringOfN(rapid.SampledFrom([]rune("\x00abc")), 0, 4, -1)
}

func (m *model) drawNode(t *rapid.T) *testNode {
	return m.cluster.nodes[rapid.IntRange(0, 1).Draw(t, "node")]
}

func (m *model) install(manifest *proto.Manifest) {
	m.manifest = manifest
	m.cluster.replicate(manifest)
	keep := []*proto.Manifest{manifest, m.olderCopy}
	if m.compaction != nil {
		keep = append(keep, &proto.Manifest{Files: m.compaction.Output})
	}
	for _, n := range m.cluster.nodes {
		n.Retain(testPartition, keep)
	}
}

func (m *model) drawEntries(t *rapid.T) []proto.Entry {
	entries := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) proto.Entry {
		kind := rapid.SampledFrom([]proto.EntryKind{proto.EntrySet, proto.EntrySet, proto.EntryDelete, proto.EntryInstall})
		value := generateEntries(1, rapid.IntRange(0, 300).Draw(t, "size"), rapid.Byte().Draw(t, "seed"))[0].Value
		return proto.Entry{Kind: kind.Draw(t, "kind"), Key: []byte(newKeyGenerator().Draw(t, "key")), Value: value}
	}), 0, 60).Draw(t, "entries")
	for index, entry := range entries {
		entries[index].Decree = proto.Decree(len(m.entries) + 1)
		m.entries = append(m.entries, entries[index])
		if entry.Kind != proto.EntryInstall {
			delete(m.content, string(entry.Key))
			delete(m.approved, string(entry.Key))
		}
	}
	maps.Copy(m.content, computeContent(entries))
	return entries
}

func (m *model) runBuild(t *rapid.T) {
	m.install(m.cluster.nodes[0].buildManifest(m.manifest, m.drawEntries(t), m.accepted...))
}

// runUnmergedBuild lets runs accumulate, as they do when they are too large for a flush to merge.
func (m *model) runUnmergedBuild(t *rapid.T) {
	p := m.cluster.nodes[0].getPartition(testPartition)
	saved := p.compactionInputs
	p.compactionInputs = m.manifest.Files
	m.runBuild(t)
	p.compactionInputs = saved
}

func (m *model) runCompaction(*rapid.T) {
	if m.compaction == nil {
		compaction := m.cluster.nodes[0].compactManifest(m.manifest, m.accepted...)
		m.compaction = &compaction
		return
	}
	manifest, applied := m.compaction.Apply(m.manifest)
	require.True(m.cluster.t, applied || len(m.compaction.Output) == 0 || m.hasLoss, "a build merged a compaction's input")
	m.compaction = nil
	m.install(manifest)
}

func (m *model) restartBackup(*rapid.T) { m.cluster.nodes[1].restart() }

func (m *model) drawBlock(t *rapid.T) (proto.TableFile, int64) {
	if len(m.manifest.Files) == 0 {
		t.Skip("no files")
	}
	file := rapid.SampledFrom(m.manifest.Files).Draw(t, "file")
	return file, rapid.Int64Range(0, getLayout(file).BlockCount-1).Draw(t, "block")
}

func (m *model) damageOneCopy(t *rapid.T) {
	file, block := m.drawBlock(t)
	n := m.drawNode(t)
	n.damageBlock(file, block)
	if counts := n.scrubManifest(m.manifest, false); !m.hasLoss {
		require.Equal(t, proto.ScrubCounts{Total: counts.Total, Checked: counts.Total, Repaired: 1}, counts)
	}
}

func (m *model) damageAllCopies(t *rapid.T) {
	file, block := m.drawBlock(t)
	m.cluster.runFor(0)
	for _, n := range m.cluster.nodes {
		n.damageBlock(file, block)
		n.restart()
	}
	m.hasLoss, m.compaction = true, nil
}

func (m *model) acceptLoss(t *rapid.T) {
	primary := m.cluster.nodes[0]
	primary.scrubManifest(m.manifest, false)
	lost := primary.GetLostBlocks(testPartition, m.manifest)
	if len(lost) == 0 {
		t.Skip("no lost blocks")
	}
	block := rapid.SampledFrom(lost).Draw(t, "accepted")
	m.accepted = append(m.accepted, block)
	for key := range m.content {
		m.approved[key] = m.approved[key] || isInLostRange([]proto.LostBlock{block}, key)
	}
	m.install(primary.buildManifest(m.manifest, nil, m.accepted...))
	require.False(t, table.ContainsBlock(primary.GetLostBlocks(testPartition, m.manifest), block))
}

func (m *model) saveOlderCopy(*rapid.T) { m.olderCopy = m.manifest }

// salvageLoss uses the older copy with any number of the entries after it.
func (m *model) salvageLoss(t *rapid.T) {
	primary := m.cluster.nodes[0]
	primary.scrubManifest(m.manifest, false)
	if len(primary.GetLostBlocks(testPartition, m.manifest)) == 0 {
		t.Skip("no lost blocks")
	}
	entries := m.entries[m.olderCopy.Position.Decree:]
	entries = entries[:len(entries)-rapid.IntRange(0, len(entries)).Draw(t, "missedCount")]
	m.install(primary.salvageManifest(m.manifest, m.olderCopy, entries))
}

func (m *model) checkGet(t *rapid.T) {
	n := m.drawNode(t)
	for _, key := range append(getSortedKeys(m.content), rapid.SliceOfN(newKeyGenerator(), 8, 8).Draw(t, "keys")...) {
		value, found, err := n.getValue(m.manifest, key)
		if errors.Is(err, ErrDamaged) && m.hasLoss {
			require.True(t, isInLostRange(n.GetLostBlocks(testPartition, m.manifest), key), "key %q", key)
			continue
		}
		require.NoError(t, err)
		if expected, exists := m.content[key]; found || !m.approved[key] {
			require.Equal(t, exists, found, "key %q", key)
			require.Equal(t, expected, value, "key %q", key)
		} else {
			delete(m.content, key) // A key that has read as absent must stay so.
		}
	}
}

func (m *model) checkScan(t *rapid.T) {
	start, limit := newKeyGenerator().Draw(t, "start"), rapid.IntRange(1, 100).Draw(t, "limit")
	pairs, err := m.drawNode(t).scanPairs(m.manifest, start, limit)
	if errors.Is(err, ErrDamaged) && m.hasLoss {
		return
	}
	require.NoError(t, err)
	actual := []string{}
	for _, pair := range pairs {
		actual = append(actual, string(pair.Key))
		require.Equal(t, m.content[string(pair.Key)], string(pair.Value))
	}
	expected := slices.DeleteFunc(getSortedKeys(m.content), func(key string) bool {
		return strings.Compare(key, start) < 0 || m.approved[key] && !slices.Contains(actual, key)
	})
	require.Equal(t, expected[:min(limit, len(expected))], actual)
}

func checkModel(t *testing.T, withLoss bool) {
	rapid.Check(t, func(t *rapid.T) {
		cluster := newMemoryCluster(t, rapid.SampledFrom([]int{64, 256, 4096}).Draw(t, "blockSize"), 2)
		defer cluster.close()
		cluster.random = rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		m := &model{
			cluster: cluster, manifest: &proto.Manifest{}, olderCopy: &proto.Manifest{},
			content: map[string]string{}, approved: map[string]bool{},
		}
		actions := map[string]func(*rapid.T){
			"build": m.runBuild, "unmergedBuild": m.runUnmergedBuild, "compact": m.runCompaction, "restart": m.restartBackup,
			"damageOneCopy": m.damageOneCopy, "get": m.checkGet, "scan": m.checkScan,
		}
		if withLoss {
			actions["damageAllCopies"], actions["acceptLoss"] = m.damageAllCopies, m.acceptLoss
			actions["saveOlderCopy"], actions["salvageLoss"] = m.saveOlderCopy, m.salvageLoss
		}
		t.Repeat(actions)
		m.checkGet(t)
	})
}

func TestReadsMatchModel(t *testing.T) {
	t.Parallel()
	checkModel(t, false)
}

func TestLostBlocksNeverExposeOlderValues(t *testing.T) {
	t.Parallel()
	checkModel(t, true)
}
