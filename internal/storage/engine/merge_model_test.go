package engine_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/mergequeue"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// The model runs the product's policy and queue on the sizes of one node's primaries, which start with one run each and are
// overwritten uniformly. It omits the tables' metadata and shipping, and a full merge keeps its slot between its steps.
const (
	modelPartitionCount, modelFlushSize, modelWriteRate = 120, 400_000, 2250 * 280
	// The model overwrites the data modelPassCount times, and takes the peak traffic among windowsPerPass intervals of each pass.
	modelPassCount, windowsPerPass = 2, 80
)

type modelMerge struct {
	kind          mergequeue.Kind
	partition     model.PartitionID
	inputs        []model.TableFile
	remainingSize int64
}

type mergeModel struct {
	queue                  mergequeue.Queue
	manifests              [modelPartitionCount]model.Manifest
	running                []*modelMerge
	merging                map[model.FileID]bool
	sequence               uint64
	liveSize, overheadSize int64
}

func (m *mergeModel) isMerging(file *model.TableFile) bool { return m.merging[file.ID] }

// getOutputSize returns the expected size of the distinct keys of inputs.
func (m *mergeModel) getOutputSize(inputs []model.TableFile) int64 {
	absentSize := float64(m.liveSize)
	for index := range inputs {
		absentSize *= 1 - float64(inputs[index].Size)/float64(m.liveSize)
	}
	return m.liveSize - int64(absentSize)
}

// replaceFiles puts one file of size bytes at the index of inputs, or first.
func (m *mergeModel) replaceFiles(partition model.PartitionID, inputs []model.TableFile, size int64) {
	manifest, start := &m.manifests[partition], 0
	if len(inputs) > 0 {
		start = slices.Index(manifest.Files, inputs[0])
	}
	m.sequence++
	m.overheadSize += size - (&model.Manifest{Files: inputs}).GetSize()
	manifest.Files = slices.Replace(manifest.Files, start, start+len(inputs), model.TableFile{ID: model.FileID{Sequence: m.sequence}, Size: size, PayloadSize: size})
}

func (m *mergeModel) maybeStartMerge(partition model.PartitionID) {
	request := engine.CompactionRequest{Manifest: &m.manifests[partition]}
	m.queue.SetBacklog(partition, request.GetBacklog())
	if !request.Admit(&m.queue, partition, m.isMerging, func() { m.maybeStartMerge(partition) }) {
		return
	}
	merge, inputs := request.SelectMerge(m.isMerging)
	for _, input := range inputs {
		m.merging[input.ID] = true
	}
	m.queue.AcquireSlot(merge.Kind)
	m.running = append(m.running, &modelMerge{merge.Kind, partition, slices.Clone(inputs), m.getOutputSize(inputs)})
}

// advanceMerges returns the bytes that the merges write in the time between two flushes.
func (m *mergeModel) advanceMerges(now time.Duration) (writtenSize int64) {
	var counts [mergequeue.None]int64
	for _, merge := range m.running {
		counts[merge.kind]++
	}
	for _, merge := range slices.Clone(m.running) {
		size := min(merge.remainingSize, m.queue.GetRate(merge.kind, now)*modelFlushSize/modelWriteRate/counts[merge.kind])
		if writtenSize, merge.remainingSize = writtenSize+size, merge.remainingSize-size; merge.remainingSize > 0 {
			continue
		}
		for _, input := range merge.inputs {
			delete(m.merging, input.ID)
		}
		m.running = slices.DeleteFunc(m.running, func(other *modelMerge) bool { return other == merge })
		m.replaceFiles(merge.partition, merge.inputs, m.getOutputSize(merge.inputs))
		m.queue.ReleaseSlot(merge.kind)
		m.maybeStartMerge(merge.partition)
	}
	return writtenSize
}

// modelResult has the means of the passes after the first, and the peaks of all.
type modelResult struct{ amplification, peakOverMean, peakSpace, meanRunCount, maxRunCount float64 }

func runMergeModel(t testing.TB, liveSize int64) (result modelResult) {
	store, err := table.Open(vfs.NewMemory(), table.Options{})
	require.NoError(t, err)
	defer store.Close()
	m, random := &mergeModel{liveSize: liveSize, overheadSize: -liveSize * modelPartitionCount, merging: map[model.FileID]bool{}}, rand.New(rand.NewPCG(1, 1))
	for partition := range model.PartitionID(modelPartitionCount) {
		m.replaceFiles(partition, nil, liveSize)
	}
	entries, flushCount := []model.Entry{{Kind: model.EntrySet, Value: make([]byte, modelFlushSize-1)}}, liveSize*modelPartitionCount/modelFlushSize/windowsPerPass
	var now time.Duration
	for window := range modelPassCount * windowsPerPass {
		var writtenSize, runCount float64
		for range flushCount {
			now += time.Second * modelFlushSize / modelWriteRate
			partition := model.PartitionID(random.IntN(modelPartitionCount))
			manifest := &m.manifests[partition]
			inputs := store.PickFlushInputs(manifest, entries, nil, m.isMerging)
			size := m.getOutputSize(append(slices.Clone(inputs), model.TableFile{Size: modelFlushSize}))
			m.queue.AddWrite(modelFlushSize, now)
			m.replaceFiles(partition, inputs, size)
			m.maybeStartMerge(partition)
			writtenSize, runCount = writtenSize+float64(size+m.advanceMerges(now)), runCount+float64(len(manifest.Files))
			result.maxRunCount = max(result.maxRunCount, float64(len(manifest.Files)))
			result.peakSpace = max(result.peakSpace, 1+float64(m.overheadSize)/float64(liveSize*modelPartitionCount))
		}
		amplification := writtenSize / float64(flushCount*modelFlushSize)
		if result.peakOverMean = max(result.peakOverMean, amplification); window >= windowsPerPass {
			result.amplification += amplification / ((modelPassCount - 1) * windowsPerPass)
			result.meanRunCount += runCount / float64(flushCount) / ((modelPassCount - 1) * windowsPerPass)
		}
	}
	result.peakOverMean /= result.amplification
	return result
}

func TestQueueStaggersPartitionsThatBecomeDueTogether(t *testing.T) {
	t.Parallel()
	result := runMergeModel(t, 200e6)
	t.Logf("%+v", result)
	require.Less(t, result.peakOverMean, 1.5)
	require.Less(t, result.peakSpace, 1.3)
	require.Less(t, result.meanRunCount, float64(table.MaxRunCount))
}

// BenchmarkMergeModel reports the model's results for partitions of 10 GB.
func BenchmarkMergeModel(b *testing.B) {
	var result modelResult
	for b.Loop() {
		result = runMergeModel(b, 10e9)
	}
	b.ReportMetric(result.amplification, "amplification")
	b.ReportMetric(result.peakOverMean, "peak/mean")
	b.ReportMetric(result.peakSpace, "space/live")
	b.ReportMetric(result.meanRunCount, "mean-runs")
	b.ReportMetric(result.maxRunCount, "max-runs")
}
