// Package enginetest runs the engines of several nodes on one goroutine, with a simulated clock.
package enginetest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/scrub"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	Partition    = model.PartitionID(7)
	BlockSize    = 256
	TickInterval = 100 * time.Millisecond
)

// Cluster runs nodes on one goroutine with a simulated clock. Time advances only when no event is ready.
type Cluster struct {
	T         require.TestingT
	Nodes     []*Node
	BlockSize int
	// MinStepSize applies to the nodes that start later.
	MinStepSize int64
	Time        time.Duration
	Events      []func()
	// Random, if set, reorders the events.
	Random *rand.Rand
	// Filter, if set, may change a message, and drops it by returning false.
	Filter   func(from, to model.NodeID, message wire.Message) bool
	Sequence uint64
}

// Node implements Host for one run of a node.
type Node struct {
	*engine.Engine
	Timers  []Timer
	Cluster *Cluster
	ID      model.NodeID
	FS      vfs.FS
	stopped bool
	// Isolated nodes run, and exchange no messages.
	Isolated bool
	// unfinishedMerge is that of the last compaction.
	unfinishedMerge *table.FullMerge
}

// Timer is a pending call of RunAfter.
type Timer struct {
	deadline time.Duration
	callback func()
}

func NewCluster(t require.TestingT, blockSize int, fileSystems ...vfs.FS) *Cluster {
	c := &Cluster{T: t, BlockSize: blockSize, Nodes: make([]*Node, len(fileSystems))}
	for index, fileSystem := range fileSystems {
		c.StartNode(model.NodeID(index), fileSystem)
	}
	return c
}

func NewMemoryCluster(t require.TestingT, blockSize, nodeCount int) *Cluster {
	fileSystems := make([]vfs.FS, nodeCount)
	for index := range fileSystems {
		fileSystems[index] = vfs.NewMemory()
	}
	return NewCluster(t, blockSize, fileSystems...)
}

// StartNode stops the node's current run, if any, and starts one with empty caches.
func (c *Cluster) StartNode(id model.NodeID, fileSystem vfs.FS) *Node {
	if c.Nodes[id] != nil {
		c.Nodes[id].Stop()
	}
	store, err := table.Open(fileSystem, table.Options{CacheSize: 1 << 20, BlockSize: c.BlockSize, MinStepSize: c.MinStepSize})
	require.NoError(c.T, err)
	n := &Node{Cluster: c, ID: id, FS: fileSystem}
	n.Engine = engine.New(n, store)
	c.Nodes[id] = n
	return n
}

func (c *Cluster) Close() {
	for _, n := range c.Nodes {
		n.Stop()
	}
}

func (c *Cluster) RunStep() {
	if len(c.Events) == 0 {
		c.Time += TickInterval
		for _, n := range c.Nodes {
			if !n.stopped {
				n.Tick()
				n.runTimers()
			}
		}
		return
	}
	if c.Random != nil {
		index := c.Random.IntN(len(c.Events))
		c.Events[0], c.Events[index] = c.Events[index], c.Events[0]
	}
	event := c.Events[0]
	c.Events = c.Events[1:]
	event()
}

func (c *Cluster) RunUntil(condition func() bool) {
	for deadline := c.Time + 10*time.Minute; !condition(); c.RunStep() {
		if c.Time > deadline {
			require.FailNow(c.T, "condition is false after 10 simulated minutes")
		}
	}
}

func (c *Cluster) RunFor(duration time.Duration) {
	deadline := c.Time + duration
	c.RunUntil(func() bool { return c.Time >= deadline && len(c.Events) == 0 })
}

// RunCall starts an operation and runs the cluster until the operation calls finish.
func (c *Cluster) RunCall(start func(finish func())) {
	finished := false
	start(func() {
		require.False(c.T, finished, "callback ran twice")
		finished = true
	})
	require.False(c.T, finished, "callback ran before the method returned")
	c.RunUntil(func() bool { return finished })
}

func (c *Cluster) AllocateID() model.FileID {
	c.Sequence += transfer.ReservedSequenceCount
	return model.FileID{Ballot: 1, Sequence: c.Sequence}
}

// Replicate copies manifest from node 0 to every other node.
func (c *Cluster) Replicate(manifest *model.Manifest) {
	for _, n := range c.Nodes[1:] {
		require.NoError(c.T, n.FetchManifest(manifest, 0, transfer.Checkpoint))
	}
}

func (n *Node) Stop() {
	n.stopped = true
	require.NoError(n.Cluster.T, n.Store.Close())
}

func (n *Node) Restart() *Node { return n.Cluster.StartNode(n.ID, n.FS) }

func (n *Node) Now() time.Duration { return n.Cluster.Time }

func (n *Node) enqueue(event func()) {
	n.Cluster.Events = append(n.Cluster.Events, func() {
		if !n.stopped {
			event()
		}
	})
}

func (n *Node) Go(work, done func()) {
	n.enqueue(func() {
		work()
		n.enqueue(done)
	})
}

// RunAfter rounds delay up to the next tick.
func (n *Node) RunAfter(delay time.Duration, callback func()) {
	n.Timers = append(n.Timers, Timer{n.Now() + delay, callback})
}

func (n *Node) runTimers() {
	timers := n.Timers
	n.Timers = nil
	for _, timer := range timers {
		if timer.deadline <= n.Now() {
			timer.callback()
		} else {
			n.Timers = append(n.Timers, timer)
		}
	}
}

func (n *Node) SendBulk(to model.NodeID, message wire.Message) {
	c := n.Cluster
	decoded, err := wire.DecodeMessage(wire.AppendMessage(nil, message))
	require.NoError(c.T, err)
	if n.Isolated || c.Nodes[to].Isolated || c.Filter != nil && !c.Filter(n.ID, to, decoded) {
		return
	}
	c.Events = append(c.Events, func() {
		if receiver := c.Nodes[to]; !receiver.stopped {
			receiver.HandleMessage(n.ID, decoded)
		}
	})
}

func (n *Node) GetHolders(model.PartitionID) []model.NodeID {
	var holders []model.NodeID
	for _, other := range n.Cluster.Nodes {
		if other.ID != n.ID {
			holders = append(holders, other.ID)
		}
	}
	return holders
}

func (n *Node) TryBuild(
	base *model.Manifest, entries []model.Entry, accepted ...model.LostBlock,
) (manifest *model.Manifest, err error) {
	request := engine.BuildRequest{Base: base, Entries: entries, ID: n.Cluster.AllocateID(), Accepted: accepted}
	if len(entries) > 0 {
		request.Position = entries[len(entries)-1].Position()
	} else if base != nil {
		request.Position = base.Position
	}
	n.Cluster.RunCall(func(finish func()) {
		n.Build(Partition, request, func(result *model.Manifest, buildError error) {
			manifest, err = result, buildError
			finish()
		})
	})
	return manifest, err
}

func (n *Node) BuildManifest(base *model.Manifest, entries []model.Entry, accepted ...model.LostBlock) *model.Manifest {
	manifest, err := n.TryBuild(base, entries, accepted...)
	require.NoError(n.Cluster.T, err)
	return manifest
}

// BuildRuns returns a manifest with one unmerged run for each list of entries, oldest first.
func (n *Node) BuildRuns(runs ...[]model.Entry) *model.Manifest {
	manifest := &model.Manifest{}
	for _, entries := range runs {
		manifest.Position = entries[len(entries)-1].Position()
		flush := n.Store.NewFlush(Partition, manifest, entries, nil, n.Cluster.AllocateID())
		for isFinished := false; !isFinished; {
			var err error
			isFinished, err = flush.Advance()
			require.NoError(n.Cluster.T, err)
		}
		manifest, _ = flush.GetResult().Apply(manifest)
	}
	return manifest
}

func (n *Node) CompactManifest(manifest *model.Manifest) (compaction table.Compaction) {
	n.Cluster.RunCall(func(finish func()) {
		request := engine.CompactionRequest{Manifest: manifest, ID: n.Cluster.AllocateID(), Unfinished: n.unfinishedMerge}
		n.Compact(Partition, request, func(result table.Compaction, err error) {
			require.NoError(n.Cluster.T, err)
			compaction, n.unfinishedMerge = result, result.GetUnfinishedMerge()
			finish()
		})
	})
	return compaction
}

func (n *Node) SalvageManifest(target, base *model.Manifest, entries []model.Entry) (salvaged *model.Manifest) {
	request := engine.SalvageRequest{Target: target, Base: base, ID: n.Cluster.AllocateID(), Entries: entries}
	if len(entries) > 0 {
		request.End = entries[len(entries)-1].Position()
	}
	n.Cluster.RunCall(func(finish func()) {
		n.Salvage(Partition, request, func(result *model.Manifest, err error) {
			require.NoError(n.Cluster.T, err)
			salvaged = result
			finish()
		})
	})
	return salvaged
}

func (n *Node) FetchManifest(manifest *model.Manifest, source model.NodeID, urgency transfer.Urgency) (err error) {
	n.Cluster.RunCall(func(finish func()) {
		n.Fetch(Partition, manifest, source, urgency, func(fetchError error) {
			err = fetchError
			finish()
		})
	})
	return err
}

func (n *Node) GetValue(manifest *model.Manifest, key string) (value string, found bool, err error) {
	n.Cluster.RunCall(func(finish func()) {
		n.Lookup(Partition, manifest, []byte(key), func(version table.Version, lookupErr error) {
			value, found, err = string(version.Value), version.Exists, lookupErr
			finish()
		})
	})
	return value, found, err
}

func (n *Node) ScanPairs(manifest *model.Manifest, start string, limit int) (pairs []table.Pair, err error) {
	n.Cluster.RunCall(func(finish func()) {
		n.Scan(Partition, manifest, []byte(start), limit, true, func(result []table.Pair, scanError error) {
			pairs, err = result, scanError
			finish()
		})
	})
	return pairs, err
}

func (n *Node) ScrubManifest(manifest *model.Manifest, throttled bool) wire.ScrubCounts {
	var pass *scrub.Pass
	n.Cluster.RunCall(func(finish func()) {
		pass = n.Scrub(func(model.PartitionID) *model.Manifest { return manifest }, []model.PartitionID{Partition}, throttled, finish)
	})
	counts := pass.GetCounts()
	require.Equal(n.Cluster.T, counts.Total, counts.Checked)
	return counts
}

// RequireContent scans all of manifest and compares it with expected.
func (n *Node) RequireContent(manifest *model.Manifest, expected map[string]string) {
	pairs, err := n.ScanPairs(manifest, "", len(expected)+1)
	require.NoError(n.Cluster.T, err)
	actual := map[string]string{}
	for _, pair := range pairs {
		actual[string(pair.Key)] = string(pair.Value)
	}
	require.Equal(n.Cluster.T, expected, actual)
}

// RequireValuesOrDamage reads each key of expected, and returns the sorted keys that fail. Each of those
// must fail with table.ErrDamaged and lie in a reported range.
func (n *Node) RequireValuesOrDamage(manifest *model.Manifest, expected map[string]string) (damagedKeys []string) {
	for _, key := range GetSortedKeys(expected) {
		value, found, err := n.GetValue(manifest, key)
		if errors.Is(err, table.ErrDamaged) {
			require.True(n.Cluster.T, IsInLostRange(n.GetLostBlocks(Partition, manifest), key), "key %q", key)
			damagedKeys = append(damagedKeys, key)
			continue
		}
		require.NoError(n.Cluster.T, err)
		require.True(n.Cluster.T, found && value == expected[key], "key %q has value %q, expected %q", key, value, expected[key])
	}
	return damagedKeys
}

func (n *Node) ListFiles() []string {
	n.Cluster.RunFor(0)
	names, err := n.FS.List("tables")
	require.NoError(n.Cluster.T, err)
	return names
}

func (n *Node) ReadFile(file model.TableFile) []byte {
	data, err := vfs.ReadFile(n.FS, GetPath(file))
	require.NoError(n.Cluster.T, err)
	return data
}

func (n *Node) OverwriteBytes(file model.TableFile, offset int64, data []byte) {
	handle, err := n.FS.Open(GetPath(file))
	require.NoError(n.Cluster.T, err)
	defer handle.Close()
	_, err = handle.WriteAt(data, offset)
	require.NoError(n.Cluster.T, err)
}

// DamageBlock overwrites the start of every copy of block.
func (n *Node) DamageBlock(file model.TableFile, block int64) {
	for _, offset := range GetLayout(file).GetOffsets(block) {
		n.OverwriteBytes(file, offset, []byte("overwritten block"))
	}
}

func GetPath(file model.TableFile) string { return table.GetKey(Partition, &file).GetPath(true) }

func GetLayout(file model.TableFile) table.Layout {
	layout, err := table.NewLayout(&file)
	if err != nil {
		panic(err)
	}
	return layout
}

func IsInLostRange(blocks []model.LostBlock, key string) bool {
	return slices.ContainsFunc(blocks, func(lost model.LostBlock) bool {
		return string(lost.Keys.Start) <= key && key <= string(lost.Keys.End)
	})
}

func GetSortedKeys(content map[string]string) []string {
	keys := make([]string, 0, len(content))
	for key := range content {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	return keys
}

// GenerateEntries sets keyCount keys to incompressible values that depend on seed.
func GenerateEntries(keyCount, valueSize int, seed byte) []model.Entry {
	random := rand.NewChaCha8([32]byte{seed})
	entries := make([]model.Entry, keyCount)
	for index := range entries {
		entries[index] = model.Entry{Kind: model.EntrySet, Key: fmt.Appendf(nil, "key%08d", index), Value: make([]byte, valueSize)}
		_, _ = random.Read(entries[index].Value)
	}
	return entries
}

func ComputeContent(runs ...[]model.Entry) map[string]string {
	content := map[string]string{}
	for _, entry := range slices.Concat(runs...) {
		switch entry.Kind {
		case model.EntrySet:
			content[string(entry.Key)] = string(entry.Value)
		case model.EntryDelete:
			delete(content, string(entry.Key))
		}
	}
	return content
}

// NewLargeTable builds a file of about 12 MB on node 0.
func NewLargeTable(t *testing.T, nodeCount int) (*Cluster, *model.Manifest) {
	c := NewMemoryCluster(t, vfs.SectorSize, nodeCount)
	t.Cleanup(c.Close)
	return c, c.Nodes[0].BuildManifest(nil, GenerateEntries(3000, 4000, 1))
}

// BuildImage returns a disk that holds one run for each list of entries.
func BuildImage(t *testing.T, blockSize int, runs ...[]model.Entry) (*vfs.Memory, *model.Manifest) {
	image := vfs.NewMemory()
	c := NewCluster(t, blockSize, image)
	defer c.Close()
	return image, c.Nodes[0].BuildRuns(runs...)
}

func CloneCluster(t *testing.T, image *vfs.Memory, nodeCount int) *Cluster {
	fileSystems := make([]vfs.FS, nodeCount)
	for index := range fileSystems {
		fileSystems[index] = image.Clone()
	}
	c := NewCluster(t, BlockSize, fileSystems...)
	// The identifiers of the image's files are taken.
	c.Sequence = 1 << 20
	return c
}

func GetBlockIndexes(lost []model.LostBlock) (indexes []int64) {
	for _, block := range lost {
		indexes = append(indexes, block.Block)
	}
	return indexes
}

func NewDisk() *fault.Disk { return fault.NewDisk(func() time.Duration { return 0 }) }

func (n *Node) CutPower(disk *fault.Disk, cut fault.PowerCut) *Node {
	require.NoError(n.Cluster.T, disk.CutPower(cut))
	return n.Cluster.StartNode(n.ID, disk.FS())
}

// NewDiskCluster returns nodes on disks with a page cache, of which node 0 has one table of about 50 sectors.
func NewDiskCluster(t *testing.T, nodeCount int) (c *Cluster, disks []*fault.Disk, manifest *model.Manifest, content map[string]string) {
	var fileSystems []vfs.FS
	for range nodeCount {
		disks = append(disks, NewDisk())
		fileSystems = append(fileSystems, disks[len(disks)-1].FS())
	}
	c = NewCluster(t, 0, fileSystems...)
	t.Cleanup(c.Close)
	entries := GenerateEntries(1000, 200, 1)
	return c, disks, c.Nodes[0].BuildManifest(nil, entries), ComputeContent(entries)
}

func GetSector(file model.TableFile, index int) fault.Sector {
	return fault.Sector{File: GetPath(file), Offset: int64(index) * vfs.SectorSize}
}

// RequireIntactDevice cuts the node's power, and reads its table without any peer.
func (n *Node) RequireIntactDevice(disk *fault.Disk, manifest *model.Manifest) {
	bad, degraded, err := n.CutPower(disk, fault.PowerCut{}).Store.FindBadBlocks(Partition, &manifest.Files[0])
	require.NoError(n.Cluster.T, err)
	require.Empty(n.Cluster.T, append(bad, degraded...))
}
