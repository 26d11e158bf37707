package local

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// deriveSeed gives each process its own seed, so that replicas are not damaged alike.
func deriveSeed(seed uint64, name string) uint64 { return xxh3.HashStringSeed(name, seed) }

// CutPower kills the targets, and discards their shared memory and the writes that cut selects.
func (c *Cluster) CutPower(cut fault.PowerCut, targets ...string) error {
	if err := cut.Validate(); err != nil {
		return err
	}
	return c.applyToTargets(targets, func(names []string) error {
		cut.KilledAt = time.Now()
		if err := c.killProcesses(names); err != nil {
			return err
		}
		return RunForEach(names, func(name string) error {
			ownCut := cut
			ownCut.Seed = deriveSeed(cut.Seed, name)
			return errors.Join(os.RemoveAll(c.getSharedMemoryDirectory(name)),
				fault.CutPower(c.GetDataDirectory(name), c.getFaultDirectory(name), ownCut))
		})
	})
}

// Wipe empties the data directories and the shared memory of the targets. If any is running, it changes nothing.
func (c *Cluster) Wipe(targets ...string) error {
	return c.applyToTargets(targets, func(names []string) error {
		running, _, err := c.findProcesses(names)
		if err != nil {
			return err
		}
		if len(running) > 0 {
			return fmt.Errorf("%s is running; stop or kill every target before a wipe", running[0].name)
		}
		return RunForEach(names, func(name string) error {
			return errors.Join(os.RemoveAll(c.getSharedMemoryDirectory(name)),
				fault.Wipe(c.GetDataDirectory(name), c.getFaultDirectory(name)))
		})
	})
}

// Corrupt damages sectors of each target, and returns them by process name.
func (c *Cluster) Corrupt(corruption fault.Corruption, targets ...string) (map[string][]fault.Sector, error) {
	var mutex sync.Mutex
	damaged := map[string][]fault.Sector{}
	err := c.applyToTargets(targets, func(names []string) error {
		return RunForEach(names, func(name string) error {
			ownCorruption := corruption
			ownCorruption.Seed = deriveSeed(corruption.Seed, name)
			sectors, err := fault.Corrupt(c.GetDataDirectory(name), c.getFaultDirectory(name), ownCorruption)
			mutex.Lock()
			defer mutex.Unlock()
			damaged[name] = sectors
			return err
		})
	})
	return damaged, err
}

// FailDisk makes every I/O of the targets fail until their next start.
func (c *Cluster) FailDisk(targets ...string) error {
	return c.updateConditions(targets, func(_ string, conditions *fault.Conditions) { conditions.DiskFailed = true })
}

// ShiftClock puts the wall clocks of the targets offset ahead of the real time, across restarts.
func (c *Cluster) ShiftClock(offset time.Duration, targets ...string) error {
	return c.updateConditions(targets, func(_ string, conditions *fault.Conditions) { conditions.ClockOffset = offset })
}

// FailSync applies failure to the next fsync of a matching file on each target.
func (c *Cluster) FailSync(failure fault.SyncFailure, targets ...string) error {
	if err := failure.Validate(); err != nil {
		return err
	}
	return c.updateConditions(targets, func(name string, conditions *fault.Conditions) {
		conditions.SyncFailure = new(failure)
		conditions.SyncFailure.Seed = deriveSeed(failure.Seed, name)
	})
}

// EvictCache empties the page cache of the targets.
func (c *Cluster) EvictCache(targets ...string) error {
	return c.applyToTargets(targets, func(names []string) error {
		return RunForEach(names, func(name string) error { return fault.EvictCache(c.GetDataDirectory(name), c.getFaultDirectory(name)) })
	})
}

// Deny adds denial to what the targets' disks deny, across restarts.
func (c *Cluster) Deny(denial fault.Denial, targets ...string) error {
	if err := denial.Validate(); err != nil {
		return err
	}
	return c.updateConditions(targets, func(_ string, conditions *fault.Conditions) {
		conditions.Denial.Paths = append(conditions.Denial.Paths, denial.Paths...)
		conditions.Denial.CorruptInodes = append(conditions.Denial.CorruptInodes, denial.CorruptInodes...)
		conditions.Denial.Descriptors = conditions.Denial.Descriptors || denial.Descriptors
	})
}

// Allow undoes every Deny of the targets.
func (c *Cluster) Allow(targets ...string) error {
	return c.updateConditions(targets, func(_ string, conditions *fault.Conditions) { conditions.Denial = fault.Denial{} })
}

// Limits are the resource limits to change. A nil field keeps its limit, and a bandwidth or latency of 0 removes it.
type Limits struct {
	BandwidthBytesPerSecond *int64
	DiskLatency             *time.Duration
	DiskBytesPerSecond      *int64
	DiskFreeBytes           *int64
}

// Limit changes the limits of the targets, which last across restarts. The zero Limits removes them all.
func (c *Cluster) Limit(limits Limits, targets ...string) error {
	return c.updateConditions(targets, func(_ string, conditions *fault.Conditions) {
		if limits == (Limits{}) {
			conditions.BandwidthBytesPerSecond, conditions.DiskBytesPerSecond, conditions.DiskLatency, conditions.DiskFreeBytes = 0, 0, 0, nil
		}
		if limits.BandwidthBytesPerSecond != nil {
			conditions.BandwidthBytesPerSecond = *limits.BandwidthBytesPerSecond
		}
		if limits.DiskLatency != nil {
			conditions.DiskLatency = *limits.DiskLatency
		}
		if limits.DiskBytesPerSecond != nil {
			conditions.DiskBytesPerSecond = *limits.DiskBytesPerSecond
		}
		if limits.DiskFreeBytes != nil {
			conditions.DiskFreeBytes = limits.DiskFreeBytes
		}
	})
}

// Isolate cuts the cluster traffic between targets and from, in addition to earlier cuts. An empty from is
// every process that is not a target. With oneWay, only what the targets send is cut.
func (c *Cluster) Isolate(targets, from []string, oneWay bool) error {
	inside, err := c.ResolveTargets(targets...)
	if err != nil {
		return err
	}
	outside, err := c.ResolveTargets(from...)
	if err != nil {
		return err
	}
	if len(from) == 0 {
		outside = ExcludeNames(c.listProcesses(), inside)
	}
	if len(outside) == 0 {
		return fmt.Errorf("%s covers every process; name the other side with --from", strings.Join(targets, " "))
	}
	return c.updateConditions(slices.Concat(inside, outside), func(name string, conditions *fault.Conditions) {
		blocked := conditions.BlockedPeers
		if slices.Contains(inside, name) {
			blocked = append(blocked, outside...)
		}
		if !oneWay && slices.Contains(outside, name) {
			blocked = append(blocked, inside...)
		}
		slices.Sort(blocked)
		conditions.BlockedPeers = ExcludeNames(slices.Compact(blocked), []string{name})
	})
}

// Heal restores the cluster traffic from and to the targets, or with no targets all traffic.
func (c *Cluster) Heal(targets ...string) error {
	healed, err := c.ResolveTargets(targets...)
	if err != nil {
		return err
	}
	return c.updateConditions([]string{TargetAll}, func(name string, conditions *fault.Conditions) {
		if len(targets) == 0 || slices.Contains(healed, name) {
			conditions.BlockedPeers = nil
		}
		conditions.BlockedPeers = ExcludeNames(conditions.BlockedPeers, healed)
	})
}

func (c *Cluster) updateConditions(targets []string, update func(name string, conditions *fault.Conditions)) error {
	return c.applyToTargets(targets, func(names []string) error {
		return RunForEach(names, func(name string) error {
			return fault.UpdateConditions(c.getFaultDirectory(name), func(conditions *fault.Conditions) { update(name, conditions) })
		})
	})
}
