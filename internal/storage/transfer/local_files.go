package transfer

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	accessCheckInterval = time.Second
	// accessCheckFileCount is the number of files that a check opens while no operation has failed.
	accessCheckFileCount = 8
)

// accessState tracks whether the node can use its tables.
type accessState struct {
	// failure is the local error of the last check.
	failure error
	// isSuspect means that an operation has met a local error since the last full check began.
	isSuspect     bool
	isChecking    bool
	nextCheckTime time.Duration
	// searches holds the files that findRestoredFile is looking for.
	searches []table.FileKey
	// repairing holds the files that RepairChangedFiles is scrubbing.
	repairing map[table.FileKey]bool
}

// GetLocalError returns an error that names a table, or their directory, that the node cannot use, or nil.
// The error ends by itself once its cause is removed.
func (m *Manager) GetLocalError() error { return m.access.failure }

// HasLostBlocks reports whether any table has a lost block.
func (m *Manager) HasLostBlocks() bool { return len(m.lostFiles) > 0 }

// noteResult takes the result of each call to the store.
func (m *Manager) noteResult(err error) {
	if err != nil && m.access.failure == nil && table.IsLocalError(err) {
		m.access.isSuspect = true
	}
}

// checkAccess confirms a suspected local error, retries a known one, or else opens a few files, so that an
// idle node finds the error too. It uses no pool, because a failing disk may fill every queue.
func (m *Manager) checkAccess(now time.Duration) {
	state := &m.access
	if state.isChecking || now < state.nextCheckTime && !state.isSuspect {
		return
	}
	isFull := state.isSuspect || state.failure != nil
	state.isSuspect, state.isChecking, state.nextCheckTime = false, true, now+accessCheckInterval
	var err error
	m.Host.Go(func() {
		if isFull {
			err = m.Store.CheckAccess()
		} else {
			err = m.Store.CheckNextFiles(accessCheckFileCount)
		}
	}, func() {
		state.isChecking = false
		for _, key := range m.Store.TakeChangedFiles() {
			if p := m.getPartition(key.Partition); !slices.Contains(p.changed, key) {
				p.changed = append(p.changed, key)
			}
		}
		if err == nil || table.IsLocalError(err) {
			state.failure = err
		}
	})
}

// RepairChangedFiles starts to repair those files of manifest that a check has found deleted or truncated, and
// those that the node lacked at its start. The host calls it periodically, while other nodes keep manifest's files.
func (m *Manager) RepairChangedFiles(partition model.PartitionID, manifest *model.Manifest) {
	p := m.getPartition(partition)
	if !p.isListingChecked {
		p.isListingChecked = true
		for _, file := range manifest.Files {
			if m.getPresence(partition, &file) != wire.FileComplete {
				p.changed = append(p.changed, table.GetKey(partition, &file))
			}
		}
	}
	if len(p.changed) == 0 {
		return
	}
	changed := &model.Manifest{}
	for _, file := range manifest.Files {
		key := table.GetKey(partition, &file)
		// A lost file has retries of its own.
		if slices.Contains(p.changed, key) && m.lostFiles[key] == nil && !m.access.repairing[key] {
			changed.Files, m.access.repairing[key] = append(changed.Files, file), true
		}
	}
	if p.changed = nil; len(changed.Files) == 0 {
		return
	}
	unpin := m.PinManifest(partition, changed)
	m.scrubFiles(partition, func(model.PartitionID) *model.Manifest { return changed }, func() {
		for _, file := range changed.Files {
			delete(m.access.repairing, table.GetKey(partition, &file))
		}
		unpin()
	})
}

// findRestoredFile looks for a file that the node lacks and that an operator may have put back.
func (m *Manager) findRestoredFile(key table.FileKey) {
	if slices.Contains(m.access.searches, key) || len(m.access.searches) >= maxRunningFetchCount {
		return
	}
	m.access.searches = append(m.access.searches, key)
	var isFound bool
	m.MaintenancePool.Submit(func() (err error) {
		isFound, err = m.Store.FindRestoredFile(key)
		return err
	}, func(error) {
		m.access.searches = slices.DeleteFunc(m.access.searches, func(other table.FileKey) bool { return other == key })
		if !isFound {
			return
		}
		// The next pass of a fetch verifies the file on the device.
		m.getPartition(key.Partition).unverified[key] = true
		if f := m.fileFetches[key]; f != nil && f.pull != nil {
			m.stopPull(f.pull, nil)
		}
	})
}
