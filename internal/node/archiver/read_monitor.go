package archiver

import (
	"fmt"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

const (
	// readErrorLifetime exceeds the timeout of a request, so a repeated failure is reported without a pause.
	readErrorLifetime = 20 * time.Second
	// readSilenceTimeout is how long reads may run without any answer before that is reported.
	readSilenceTimeout = 15 * time.Second
)

// ReadMonitor keeps the last failure of the reads by which a node restores or repairs its copies. The zero value has none.
type ReadMonitor struct {
	mutex sync.Mutex
	// now is the argument of the last DescribeFailure, since workers have no clock.
	now time.Duration
	// failure concerns the object or directory failedName.
	failure      failure
	failedName   string
	runningCount int
	// silentSince is the time of the last answer, or of the first request after it.
	silentSince time.Duration
}

// WrapStore returns store with monitored reads.
func (m *ReadMonitor) WrapStore(store archive.Store) archive.Store { return monitoredStore{store, m} }

// DescribeFailure returns "" unless reads fail or hang. The node calls it in each tick.
func (m *ReadMonitor) DescribeFailure(now time.Duration) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.now = now; now > m.failure.last+readErrorLifetime {
		m.failure.err = nil
	}
	if m.failure.err == nil && m.runningCount > 0 && now > m.silentSince+readSilenceTimeout {
		return fmt.Sprintf("the store has answered no read for over %v", readSilenceTimeout)
	}
	return m.failure.describe(now)
}

func (m *ReadMonitor) runRequest(name string, request func() error) error {
	m.mutex.Lock()
	if m.runningCount++; m.runningCount == 1 {
		m.silentSince = m.now
	}
	m.mutex.Unlock()
	err := request()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.runningCount, m.silentSince = m.runningCount-1, m.now
	if err != nil && !archive.IsDamage(err) {
		m.failedName = name
		m.failure.setResult(fmt.Errorf("%w (reading %s)", err, name), m.now)
	} else if name == m.failedName {
		m.failure.err = nil
	}
	return err
}

type monitoredStore struct {
	archive.Store
	monitor *ReadMonitor
}

func (s monitoredStore) ReadAt(name string, buffer []byte, offset int64) error {
	return s.monitor.runRequest(name, func() error { return s.Store.ReadAt(name, buffer, offset) })
}

func (s monitoredStore) List(directory string) (objects []archive.Object, err error) {
	err = s.monitor.runRequest(directory, func() (err error) {
		objects, err = s.Store.List(directory)
		return err
	})
	return objects, err
}
