package node

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/quarantine"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// donationCacheLifetime is how long the node keeps a partition's items in memory after a salvage's last request.
const donationCacheLifetime = time.Minute

// donationCache holds the quarantine items of one partition, so that a salvage's requests read each only once. Items never change.
type donationCache struct {
	items map[string]*model.Quarantined
	// waiters holds the callbacks of the requests that have arrived during a read. Those await the next.
	waiters   []func([]*model.Quarantined)
	isReading bool
	usedAt    time.Duration
}

func (h replicaHost) ReadQuarantine(partition model.PartitionID, done func([]*model.Quarantined)) {
	cache := h.quarantine.donations[partition]
	if cache == nil {
		cache = &donationCache{}
		h.quarantine.donations[partition] = cache
		h.expireDonationCache(partition, cache)
	}
	// A primary has abandoned all but its last request, and a stalled disk must not accumulate them.
	cache.waiters = append(cache.waiters[max(0, len(cache.waiters)-model.ReplicaCount):], done)
	h.fillDonationCache(partition, cache)
}

// fillDonationCache reads the items that cache lacks, and answers its waiters.
func (h replicaHost) fillDonationCache(partition model.PartitionID, cache *donationCache) {
	if cache.isReading || len(cache.waiters) == 0 {
		return
	}
	queued, waiters, cached, current := slices.Clone(h.quarantine.queue), cache.waiters, cache.items, map[string]*model.Quarantined{}
	cache.isReading, cache.waiters = true, nil
	var items []*model.Quarantined
	var err error
	h.driver.Go(func() {
		var names []string
		names, err = listQuarantineNames(h.options.FS, queued)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return quarantine.GetPartition(name) != partition }) {
			item, readErr := cached[name], error(nil)
			if item == nil {
				item, readErr = h.readQuarantineItem(queued, name)
			}
			if readErr == nil {
				items, current[name] = append(items, item), item
			} else if !isDamaged(readErr) {
				err = readErr
			}
		}
	}, func() {
		cache.items, cache.isReading, cache.usedAt = current, false, h.driver.Now()
		if err != nil {
			h.options.Logger.Warn("cannot read the quarantine for a salvage", "partition", partition, "error", err)
			waiters = nil
		}
		for _, waiter := range waiters {
			waiter(items)
		}
		h.fillDonationCache(partition, cache)
	})
}

func (h replicaHost) expireDonationCache(partition model.PartitionID, cache *donationCache) {
	h.RunAfter(donationCacheLifetime, func() {
		if cache.isReading || h.driver.Now() < cache.usedAt+donationCacheLifetime {
			h.expireDonationCache(partition, cache)
		} else {
			delete(h.quarantine.donations, partition)
		}
	})
}

func (h replicaHost) ReleaseQuarantine(lsn wal.LSN, truncation *model.Truncation, alarm string) bool {
	state, name := &h.quarantine, quarantine.GetName(uint64(lsn), truncation)
	if len(state.queue) > 0 || state.writing {
		return false
	}
	state.writing = true
	purged := state.listPurged(map[string]bool{name: true})
	var purgedErr, err error
	h.driver.Go(func() {
		// A full disk needs the space of the item more than a record that keeps it from returning.
		purgedErr, err = quarantine.WritePurged(h.options.FS, purged), quarantine.Remove(h.options.FS, name)
	}, func() {
		if state.writing = false; purgedErr == nil {
			state.purged = purged
		}
		h.alarms = slices.DeleteFunc(h.alarms, func(text string) bool { return text == alarm })
		if err == nil {
			h.releaseCheckpoint(name)
		}
		h.writeQuarantine()
	})
	return true
}
