package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	// The client refuses a write to a dead or read-only partition without I/O. probeSpacing still limits
	// the prober to 500,000 attempts a second, and the resolution improves as partitions recover.
	probeSpacing     = 2 * time.Microsecond
	minSweepInterval = time.Millisecond
	probeTimeout     = 2 * time.Second
)

// probe writes to one partition until a write is acknowledged.
type probe struct {
	partition model.PartitionID
	key       []byte
	isPending atomic.Bool
	// writeTime is nil until the acknowledgement.
	writeTime atomic.Pointer[time.Time]
	// mutex guards lastErr, the error of the last attempt that has ended.
	mutex   sync.Mutex
	lastErr error
}

func (p *probe) isWritable() bool { return p.writeTime.Load() != nil }

func (p *probe) handleResult(result client.Result) {
	if result.Err == nil {
		p.writeTime.Store(new(time.Now()))
	} else {
		p.mutex.Lock()
		p.lastErr = result.Err
		p.mutex.Unlock()
		p.isPending.Store(false)
	}
}

type submitter interface {
	Submit(request client.Request, done func(client.Result))
}

type prober struct {
	client submitter
	probes []*probe
	// longestSweep is the longest time between two attempts on a partition that refused at once.
	longestSweep time.Duration
}

func listPartitionIDs(count int) []model.PartitionID {
	ids := make([]model.PartitionID, count)
	for index := range ids {
		ids[index] = model.PartitionID(index)
	}
	return ids
}

func newProber(client submitter, keyMap model.KeyMap, partitions []model.PartitionID) *prober {
	created, keyless := &prober{client: client}, map[model.PartitionID]*probe{}
	for _, partition := range partitions {
		keyless[partition] = &probe{partition: partition}
		created.probes = append(created.probes, keyless[partition])
	}
	for number := int64(0); len(keyless) > 0; number++ {
		key := strconv.AppendInt([]byte("probe:"), number, 10)
		if found := keyless[keyMap.FindPartition(key)]; found != nil {
			found.key = key
			delete(keyless, found.partition)
		}
	}
	return created
}

// probeUntilWritable returns when every partition has acknowledged a write, or ctx ends.
func (p *prober) probeUntilWritable(ctx context.Context) {
	for remaining := slices.Clone(p.probes); len(remaining) > 0; remaining = slices.DeleteFunc(remaining, (*probe).isWritable) {
		start := time.Now()
		for _, current := range remaining {
			if current.isPending.CompareAndSwap(false, true) {
				p.client.Submit(client.Request{Operation: client.OperationSet, Key: current.key, Value: current.key, Timeout: probeTimeout},
					current.handleResult)
			}
		}
		if sleep.ForDuration(ctx, max(minSweepInterval, time.Duration(len(remaining))*probeSpacing)-time.Since(start)) != nil {
			return
		}
		p.longestSweep = max(p.longestSweep, time.Since(start))
	}
}

// describeUnwritable returns nil if every probe has been acknowledged.
func describeUnwritable(probes []*probe) error {
	unwritable := slices.DeleteFunc(slices.Clone(probes), (*probe).isWritable)
	if len(unwritable) == 0 {
		return nil
	}
	first := unwritable[0]
	first.mutex.Lock()
	defer first.mutex.Unlock()
	return fmt.Errorf("%d partitions acknowledge no write; the first is partition %d: %w", len(unwritable), first.partition,
		cmp.Or(first.lastErr, errors.New("its first attempt is pending")))
}
