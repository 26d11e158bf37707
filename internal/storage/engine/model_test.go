package engine_test

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// referenceModel drives a primary and a backup, and compares their reads with a map.
type referenceModel struct {
	cluster  *enginetest.Cluster
	manifest *model.Manifest
	content  map[string]string
	// approved holds the keys that lay in an accepted range after their last write. Each is either absent
	// or has its last value.
	approved   map[string]bool
	accepted   []model.LostBlock
	compaction *table.Compaction
	// hasLoss is set once a block has been damaged on both nodes.
	hasLoss bool
	// entries holds every entry; that of decree d has the index d-1.
	entries []model.Entry
	// olderCopy is an earlier manifest whose files are retained.
	olderCopy *model.Manifest
}

func newKeyGenerator() *rapid.Generator[string] {
	return rapid.StringOfN(rapid.SampledFrom([]rune("\x00abc")), 0, 4, -1)
}

func (m *referenceModel) drawNode(t *rapid.T) *enginetest.Node {
	return m.cluster.Nodes[rapid.IntRange(0, 1).Draw(t, "node")]
}

func (m *referenceModel) install(manifest *model.Manifest) {
	m.manifest = manifest
	m.cluster.Replicate(manifest)
	keep := []*model.Manifest{manifest, m.olderCopy}
	if m.compaction != nil {
		keep = append(keep, &model.Manifest{Files: m.compaction.Output})
	}
	for _, n := range m.cluster.Nodes {
		n.Retain(enginetest.Partition, keep)
	}
}

func (m *referenceModel) drawEntries(t *rapid.T) []model.Entry {
	entries := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) model.Entry {
		kind := rapid.SampledFrom([]model.EntryKind{model.EntrySet, model.EntrySet, model.EntryDelete, model.EntryInstall})
		value := enginetest.GenerateEntries(1, rapid.IntRange(0, 300).Draw(t, "size"), rapid.Byte().Draw(t, "seed"))[0].Value
		return model.Entry{Kind: kind.Draw(t, "kind"), Key: []byte(newKeyGenerator().Draw(t, "key")), Value: value}
	}), 0, 60).Draw(t, "entries")
	for index, entry := range entries {
		entries[index].Decree = model.Decree(len(m.entries) + 1)
		m.entries = append(m.entries, entries[index])
		if entry.Kind != model.EntryInstall {
			delete(m.content, string(entry.Key))
			delete(m.approved, string(entry.Key))
		}
	}
	maps.Copy(m.content, enginetest.ComputeContent(entries))
	return entries
}

func (m *referenceModel) runBuild(t *rapid.T) {
	m.install(m.cluster.Nodes[0].BuildManifest(m.manifest, m.drawEntries(t), m.accepted...))
}

// runUnmergedBuild lets runs accumulate, as they do when they are too large for a flush to merge.
func (m *referenceModel) runUnmergedBuild(t *rapid.T) {
	n := m.cluster.Nodes[0]
	saved := n.SwapCompactionInputs(enginetest.Partition, m.manifest.Files)
	m.runBuild(t)
	n.SwapCompactionInputs(enginetest.Partition, saved)
}

func (m *referenceModel) runCompaction(*rapid.T) {
	if m.compaction == nil {
		compaction := m.cluster.Nodes[0].CompactManifest(m.manifest)
		m.compaction = &compaction
		return
	}
	manifest, applied := m.compaction.Apply(m.manifest)
	require.True(m.cluster.T, applied || len(m.compaction.Output) == 0 || m.hasLoss, "a build merged a compaction's input")
	m.compaction = nil
	m.install(manifest)
}

func (m *referenceModel) restartBackup(*rapid.T) { m.cluster.Nodes[1].Restart() }

func (m *referenceModel) drawBlock(t *rapid.T) (model.TableFile, int64) {
	if len(m.manifest.Files) == 0 {
		t.Skip("no files")
	}
	file := rapid.SampledFrom(m.manifest.Files).Draw(t, "file")
	return file, rapid.Int64Range(0, enginetest.GetLayout(file).BlockCount-1).Draw(t, "block")
}

func (m *referenceModel) damageOneCopy(t *rapid.T) {
	file, block := m.drawBlock(t)
	n := m.drawNode(t)
	n.DamageBlock(file, block)
	if counts := n.ScrubManifest(m.manifest, false); !m.hasLoss {
		require.Equal(t, wire.ScrubCounts{Total: counts.Total, Checked: counts.Total, Repaired: 1}, counts)
	}
}

func (m *referenceModel) damageAllCopies(t *rapid.T) {
	file, block := m.drawBlock(t)
	m.cluster.RunFor(0)
	for _, n := range m.cluster.Nodes {
		n.DamageBlock(file, block)
		n.Restart()
	}
	m.hasLoss, m.compaction = true, nil
}

func (m *referenceModel) acceptLoss(t *rapid.T) {
	primary := m.cluster.Nodes[0]
	primary.ScrubManifest(m.manifest, false)
	lost := primary.GetLostBlocks(enginetest.Partition, m.manifest)
	if len(lost) == 0 {
		t.Skip("no lost blocks")
	}
	block := rapid.SampledFrom(lost).Draw(t, "accepted")
	m.accepted = append(m.accepted, block)
	for key := range m.content {
		m.approved[key] = m.approved[key] || enginetest.IsInLostRange([]model.LostBlock{block}, key)
	}
	readable := m.listReadableKeys(lost)
	m.install(primary.BuildManifest(m.manifest, nil, m.accepted...))
	require.Subset(t, m.listReadableKeys(nil), readable, "a deletion has hidden a readable key")
	require.False(t, block.IsIn(table.SortBlocks(primary.GetLostBlocks(enginetest.Partition, m.manifest))))
}

// listReadableKeys returns the keys that the primary finds. It returns none if one of lost holds a part of an index or
// a filter, which a merge needs to keep those keys.
func (m *referenceModel) listReadableKeys(lost []model.LostBlock) (keys []string) {
	for _, file := range m.manifest.Files {
		if slices.ContainsFunc(lost, func(block model.LostBlock) bool {
			return block.File == file.ID && enginetest.GetLayout(file).AffectsAllKeys(block.Block)
		}) {
			return nil
		}
	}
	for _, key := range enginetest.GetSortedKeys(m.content) {
		// A range cannot end at the empty key, so the range of that key includes the next one.
		if _, found, _ := m.cluster.Nodes[0].GetValue(m.manifest, key); found && key != "\x00" {
			keys = append(keys, key)
		}
	}
	return keys
}

func (m *referenceModel) saveOlderCopy(*rapid.T) { m.olderCopy = m.manifest }

// salvageLoss uses the older copy with any number of the entries after it.
func (m *referenceModel) salvageLoss(t *rapid.T) {
	primary := m.cluster.Nodes[0]
	primary.ScrubManifest(m.manifest, false)
	if len(primary.GetLostBlocks(enginetest.Partition, m.manifest)) == 0 {
		t.Skip("no lost blocks")
	}
	entries := m.entries[m.olderCopy.Position.Decree:]
	entries = entries[:len(entries)-rapid.IntRange(0, len(entries)).Draw(t, "missedCount")]
	readable := m.listReadableKeys(primary.GetLostBlocks(enginetest.Partition, m.manifest))
	m.install(primary.SalvageManifest(m.manifest, m.olderCopy, entries))
	require.Subset(t, m.listReadableKeys(nil), readable, "a salvage has hidden a readable key")
}

func (m *referenceModel) checkGet(t *rapid.T) {
	n := m.drawNode(t)
	for _, key := range append(enginetest.GetSortedKeys(m.content), rapid.SliceOfN(newKeyGenerator(), 8, 8).Draw(t, "keys")...) {
		value, found, err := n.GetValue(m.manifest, key)
		if errors.Is(err, table.ErrDamaged) && m.hasLoss {
			require.True(t, enginetest.IsInLostRange(n.GetLostBlocks(enginetest.Partition, m.manifest), key), "key %q", key)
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

func (m *referenceModel) checkScan(t *rapid.T) {
	start, limit := newKeyGenerator().Draw(t, "start"), rapid.IntRange(1, 100).Draw(t, "limit")
	pairs, err := m.drawNode(t).ScanPairs(m.manifest, start, limit)
	if errors.Is(err, table.ErrDamaged) && m.hasLoss {
		return
	}
	require.NoError(t, err)
	actual := []string{}
	for _, pair := range pairs {
		actual = append(actual, string(pair.Key))
		require.Equal(t, m.content[string(pair.Key)], string(pair.Value))
	}
	expected := slices.DeleteFunc(enginetest.GetSortedKeys(m.content), func(key string) bool {
		return strings.Compare(key, start) < 0 || m.approved[key] && !slices.Contains(actual, key)
	})
	require.Equal(t, expected[:min(limit, len(expected))], actual)
}

func checkModel(t *testing.T, withLoss bool) {
	propertytest.Check(t, func(t *rapid.T) {
		cluster := enginetest.NewMemoryCluster(t, rapid.SampledFrom([]int{64, 256, 4096}).Draw(t, "blockSize"), 2)
		defer cluster.Close()
		cluster.Random = rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		cluster.MinStepSize = rapid.SampledFrom([]int64{0, 512, 2048}).Draw(t, "MinStepSize")
		cluster.Nodes[0].Restart()
		m := &referenceModel{
			cluster: cluster, manifest: &model.Manifest{}, olderCopy: &model.Manifest{},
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
