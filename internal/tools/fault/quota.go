package fault

import (
	"math"
	"sync"
)

// unlimitedCapacity is the capacity of a disk without a free space limit.
const unlimitedCapacity = math.MaxInt64 / 2

// quota tracks the free space under a limit on the total size of the data files.
type quota struct {
	mutex     sync.Mutex
	freeBytes int64 // negative if the files exceed the capacity
	// overstatedBytes is added to the reported free space.
	overstatedBytes int64
}

func (q *quota) setCapacity(d device, capacityBytes int64) (err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var usedBytes int64
	if capacityBytes != unlimitedCapacity {
		usedBytes, err = d.measureUsage()
	}
	q.freeBytes = capacityBytes - usedBytes
	return err
}

// chargeGrowth accounts for a change of a file's size, and reports whether it fits. Shrinking always fits.
func (q *quota) chargeGrowth(growthBytes int64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if growthBytes > max(q.freeBytes, 0) {
		return false
	}
	q.freeBytes -= growthBytes
	return true
}

// computeCapacity returns the capacity that leaves freeBytes free now. A nil freeBytes is no limit.
func (d device) computeCapacity(freeBytes *int64) (int64, error) {
	if freeBytes == nil {
		return unlimitedCapacity, nil
	}
	usedBytes, err := d.measureUsage()
	return usedBytes + min(*freeBytes, unlimitedCapacity), err
}

func (f *faultFS) GetFreeBytes() (int64, error) {
	freeBytes, err := f.device.GetFreeBytes()
	f.quota.mutex.Lock()
	defer f.quota.mutex.Unlock()
	return min(freeBytes, max(f.quota.freeBytes, 0)+f.quota.overstatedBytes), err
}
