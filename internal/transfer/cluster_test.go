package transfer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
	"github.com/pinecrest-freight/salvor/internal/vfs"
)

const (
	testPartition = proto.PartitionID(7)
	testBlockSize = 256
	tickInterval  = 100 * time.Millisecond
)

// testCluster runs nodes on one goroutine with a simulated clock. Time advances only when no event is ready.
type testCluster struct {
	t         require.TestingT
	nodes     []*testNode
	blockSize int
	now       time.Duration
	events    []func()
	// random, if set, reorders the events.
	random *rand.Rand
	// filter, if set, may change a message, and drops it by returning false.
	filter   func(from, to proto.NodeID, message proto.Message) bool
	sequence uint64
}

// testNode implements Host for one run of a node.
type testNode struct {
	*Manager
	cluster *testCluster
	id      proto.NodeID
	fs      vfs.FS
	stopped bool
	// isolated nodes run, and exchange no messages.
	isolated bool
}

func newCluster(t require.TestingT, blockSize int, fileSystems ...vfs.FS) *testCluster {
	c := &testCluster{t: t, blockSize: blockSize, nodes: make([]*testNode, len(fileSystems))}
	for index, fileSystem := range fileSystems {
		c.startNode(proto.NodeID(index), fileSystem)
	}
	return c
}

func newMemoryCluster(t require.TestingT, blockSize, nodeCount int) *testCluster {
	fileSystems := make([]vfs.FS, nodeCount)
	for index := range fileSystems {
		fileSystems[index] = vfs.NewMemory()
	}
	return newCluster(t, blockSize, fileSystems...)
}

// startNode stops the node's current run, if any, and starts one with empty caches.
func (c *testCluster) startNode(id proto.NodeID, fileSystem vfs.FS) *testNode {
	if c.nodes[id] != nil {
		c.nodes[id].stop()
	}
	store, err := table.Open(fileSystem, table.Options{CacheSize: 1 << 20, BlockSize: c.blockSize})
	require.NoError(c.t, err)
	n := &testNode{cluster: c, id: id, fs: fileSystem}
	n.Manager = NewManager(n, store)
	c.nodes[id] = n
	return n
}

func (c *testCluster) close() {
	for _, n := range c.nodes {
		n.stop()
	}
}

func (c *testCluster) runStep() {
	if len(c.events) == 0 {
		c.now += tickInterval
		for _, n := range c.nodes {
			if !n.stopped {
				n.Tick()
			}
		}
		return
	}
	if c.random != nil {
		index := c.random.IntN(len(c.events))
		c.events[0], c.events[index] = c.events[index], c.events[0]
	}
	event := c.events[0]
	c.events = c.events[1:]
	event()
}

func (c *testCluster) runUntil(condition func() bool) {
	for deadline := c.now + 10*time.Minute; !condition(); c.runStep() {
		if c.now > deadline {
			require.FailNow(c.t, "condition is false after 10 simulated minutes")
		}
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	deadline := c.now + duration
	c.runUntil(func() bool { return c.now >= deadline && len(c.events) == 0 })
}

// runCall starts an operation and runs the cluster until the operation calls finish.
func (c *testCluster) runCall(start func(finish func())) {
	finished := false
	start(func() {
		require.False(c.t, finished, "callback ran twice")
		finished = true
	})
	require.False(c.t, finished, "callback ran before the method returned")
	c.runUntil(func() bool { return finished })
}

func (c *testCluster) allocateID() proto.FileID {
	c.sequence += ReservedSequenceCount
	return proto.FileID{Ballot: 1, Sequence: c.sequence}
}

// replicate copies manifest from node 0 to every other node.
func (c *testCluster) replicate(manifest *proto.Manifest) {
	for _, n := range c.nodes[1:] {
		require.NoError(c.t, n.fetchManifest(manifest, 0, Checkpoint))
	}
}

func (n *testNode) stop() {
	n.stopped = true
	require.NoError(n.cluster.t, n.store.Close())
}

func (n *testNode) restart() *testNode { return n.cluster.startNode(n.id, n.fs) }

func (n *testNode) Now() time.Duration { return n.cluster.now }

func (n *testNode) enqueue(event func()) {
	n.cluster.events = append(n.cluster.events, func() {
		if !n.stopped {
			event()
		}
	})
}

func (n *testNode) Go(work, done func()) {
	n.enqueue(func() {
		work()
		n.enqueue(done)
	})
}

// RunAfter rounds delay up to the next tick.
func (n *testNode) RunAfter(delay time.Duration, callback func()) { n.runAfter(delay, callback) }

func (n *testNode) SendBulk(to proto.NodeID, message proto.Message) {
	c := n.cluster
	decoded, err := proto.DecodeMessage(proto.AppendMessage(nil, message))
	require.NoError(c.t, err)
	if n.isolated || c.nodes[to].isolated || c.filter != nil && !c.filter(n.id, to, decoded) {
		return
	}
	c.events = append(c.events, func() {
		if receiver := c.nodes[to]; !receiver.stopped {
			receiver.HandleMessage(n.id, decoded)
		}
	})
}

func (n *testNode) GetHolders(proto.PartitionID) []proto.NodeID {
	var holders []proto.NodeID
	for _, other := range n.cluster.nodes {
		if other.id != n.id {
			holders = append(holders, other.id)
		}
	}
	return holders
}

func (n *testNode) tryBuild(
	base *proto.Manifest, entries []proto.Entry, accepted ...proto.LostBlock,
) (manifest *proto.Manifest, err error) {
	request := BuildRequest{Base: base, Entries: entries, ID: n.cluster.allocateID(), Accepted: accepted}
	if len(entries) > 0 {
		request.Position = entries[len(entries)-1].Position()
	} else if base != nil {
		request.Position = base.Position
	}
	n.cluster.runCall(func(finish func()) {
		n.Build(testPartition, request, func(result *proto.Manifest, buildError error) {
			manifest, err = result, buildError
			finish()
		})
	})
	return manifest, err
}

func (n *testNode) buildManifest(base *proto.Manifest, entries []proto.Entry, accepted ...proto.LostBlock) *proto.Manifest {
	manifest, err := n.tryBuild(base, entries, accepted...)
	require.NoError(n.cluster.t, err)
	return manifest
}

// buildRuns returns a manifest with one unmerged run for each list of entries, oldest first.
func (n *testNode) buildRuns(runs ...[]proto.Entry) *proto.Manifest {
	manifest := &proto.Manifest{}
	for _, entries := range runs {
		n.getPartition(testPartition).compactionInputs = manifest.Files
		manifest = n.buildManifest(manifest, entries)
	}
	n.getPartition(testPartition).compactionInputs = nil
	return manifest
}

func (n *testNode) compactManifest(manifest *proto.Manifest, accepted ...proto.LostBlock) (compaction table.Compaction) {
	n.cluster.runCall(func(finish func()) {
		n.Compact(testPartition, manifest, n.cluster.allocateID(), accepted, func(result table.Compaction, err error) {
			require.NoError(n.cluster.t, err)
			compaction = result
			finish()
		})
	})
	return compaction
}

func (n *testNode) salvageManifest(target, base *proto.Manifest, entries []proto.Entry) (salvaged *proto.Manifest) {
	request := SalvageRequest{Target: target, Base: base, Entries: entries, ID: n.cluster.allocateID()}
	n.cluster.runCall(func(finish func()) {
		n.Salvage(testPartition, request, func(result *proto.Manifest, err error) {
			require.NoError(n.cluster.t, err)
			salvaged = result
			finish()
		})
	})
	return salvaged
}

func (n *testNode) fetchManifest(manifest *proto.Manifest, source proto.NodeID, urgency Urgency) (err error) {
	n.cluster.runCall(func(finish func()) {
		n.Fetch(testPartition, manifest, source, urgency, func(fetchError error) {
			err = fetchError
			finish()
		})
	})
	return err
}

func (n *testNode) getValue(manifest *proto.Manifest, key string) (value string, found bool, err error) {
	n.cluster.runCall(func(finish func()) {
		n.Get(testPartition, manifest, []byte(key), func(result []byte, resultFound bool, getError error) {
			value, found, err = string(result), resultFound, getError
			finish()
		})
	})
	return value, found, err
}

func (n *testNode) scanPairs(manifest *proto.Manifest, start string, limit int) (pairs []table.Pair, err error) {
	n.cluster.runCall(func(finish func()) {
		n.Scan(testPartition, manifest, []byte(start), limit, true, func(result []table.Pair, scanError error) {
			pairs, err = result, scanError
			finish()
		})
	})
	return pairs, err
}

func (n *testNode) scrubManifest(manifest *proto.Manifest, throttled bool) proto.ScrubCounts {
	var scrub *Scrub
	n.cluster.runCall(func(finish func()) {
		scrub = n.Scrub(func(proto.PartitionID) *proto.Manifest { return manifest }, []proto.PartitionID{testPartition}, throttled, finish)
	})
	counts := scrub.GetCounts()
	require.Equal(n.cluster.t, counts.Total, counts.Checked)
	return counts
}

// requireContent scans all of manifest and compares it with expected.
func (n *testNode) requireContent(manifest *proto.Manifest, expected map[string]string) {
	pairs, err := n.scanPairs(manifest, "", len(expected)+1)
	require.NoError(n.cluster.t, err)
	actual := map[string]string{}
	for _, pair := range pairs {
		actual[string(pair.Key)] = string(pair.Value)
	}
	require.Equal(n.cluster.t, expected, actual)
}

// requireValuesOrDamage reads each key of expected, and returns the sorted keys that fail. Each of those
// must fail with ErrDamaged and lie in a reported range.
func (n *testNode) requireValuesOrDamage(manifest *proto.Manifest, expected map[string]string) (damagedKeys []string) {
	for _, key := range getSortedKeys(expected) {
		value, found, err := n.getValue(manifest, key)
		if errors.Is(err, ErrDamaged) {
			require.True(n.cluster.t, isInLostRange(n.GetLostBlocks(testPartition, manifest), key), "key %q", key)
			damagedKeys = append(damagedKeys, key)
			continue
		}
		require.NoError(n.cluster.t, err)
		require.True(n.cluster.t, found && value == expected[key], "key %q has value %q, expected %q", key, value, expected[key])
	}
	return damagedKeys
}

func (n *testNode) listFiles() []string {
	n.cluster.runFor(0)
	names, err := n.fs.List("tables")
	require.NoError(n.cluster.t, err)
	return names
}

func (n *testNode) readFile(file proto.TableFile) []byte {
	data, err := vfs.ReadFile(n.fs, getPath(file))
	require.NoError(n.cluster.t, err)
	return data
}

func (n *testNode) overwriteBytes(file proto.TableFile, offset int64, data []byte) {
	handle, err := n.fs.Open(getPath(file))
	require.NoError(n.cluster.t, err)
	defer handle.Close()
	_, err = handle.WriteAt(data, offset)
	require.NoError(n.cluster.t, err)
}

// damageBlock overwrites the start of every copy of block.
func (n *testNode) damageBlock(file proto.TableFile, block int64) {
	for _, offset := range getLayout(file).GetOffsets(block) {
		n.overwriteBytes(file, offset, []byte("overwritten block"))
	}
}

func getPath(file proto.TableFile) string { return table.GetKey(testPartition, &file).GetPath(true) }

func getLayout(file proto.TableFile) table.Layout {
	layout, err := table.NewLayout(&file)
	if err != nil {
		panic(err)
	}
	return layout
}

func isInLostRange(blocks []proto.LostBlock, key string) bool {
	return slices.ContainsFunc(blocks, func(lost proto.LostBlock) bool {
		return string(lost.Keys.Start) <= key && key <= string(lost.Keys.End)
	})
}

func getSortedKeys(content map[string]string) []string {
	keys := make([]string, 0, len(content))
	for key := range content {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	return keys
}

// generateEntries sets keyCount keys to incompressible values that depend on seed.
func generateEntries(keyCount, valueSize int, seed byte) []proto.Entry {
	random := rand.NewChaCha8([32]byte{seed})
	entries := make([]proto.Entry, keyCount)
	for index := range entries {
		entries[index] = proto.Entry{Kind: proto.EntrySet, Key: fmt.Appendf(nil, "key%08d", index), Value: make([]byte, valueSize)}
		_, _ = random.Read(entries[index].Value)
	}
	return entries
}

func computeContent(runs ...[]proto.Entry) map[string]string {
	content := map[string]string{}
	for _, entry := range slices.Concat(runs...) {
		switch entry.Kind {
		case proto.EntrySet:
			content[string(entry.Key)] = string(entry.Value)
		case proto.EntryDelete:
			delete(content, string(entry.Key))
		}
	}
	return content
}
