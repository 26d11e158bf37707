package clients

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// progress is what an application has done since a crash.
type progress struct {
	// streakCount counts the keys that it has written and read back since its last error.
	streakCount  int
	errors       []error
	successTime  time.Time
	longestStall time.Duration
}

func (p progress) describeErrors() string {
	return fmt.Sprintf("%d errors %v", len(p.errors), p.errors[max(0, len(p.errors)-1):])
}

// application writes each key in turn and reads it back, with one command at a time.
type application struct {
	name       string
	runCommand driver

	mutex    sync.Mutex
	progress progress
}

// startApplication returns an application that runs until the test ends.
func startApplication(t *testing.T, name string, runCommand driver) *application {
	started := &application{name: name, runCommand: runCommand}
	var running sync.WaitGroup
	running.Go(func() { started.sendCommands(t.Context(), t) })
	t.Cleanup(running.Wait)
	return started
}

func startLibraryApplications(t *testing.T, cluster *config.Cluster) (applications []*application) {
	for _, library := range libraries {
		if library.isSkipped() {
			t.Logf("%s is skipped: run testdata/install", library.name)
			continue
		}
		applications = append(applications, startApplication(t, library.name, library.startDriver(t, cluster)))
	}
	return applications
}

func (a *application) sendCommands(ctx context.Context, t *testing.T) {
	for sequence := 0; ctx.Err() == nil; sequence++ {
		// No key is written twice: a library resends a write after a lost connection, and the first may take effect later.
		key, expected := fmt.Sprintf("%s:%d", a.name, sequence), strconv.Itoa(sequence)
		_, err := a.runCommand("SET", key, expected)
		if err == nil {
			var found string
			if found, err = a.runCommand("GET", key); err == nil && found != expected {
				t.Errorf("%s: GET %s returned %q, expected %q", a.name, key, found, expected)
			}
		}
		a.recordOutcome(err)
		if errors.Is(err, errDriverEnded) {
			return
		}
	}
}

func (a *application) recordOutcome(err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if p := &a.progress; err != nil {
		p.streakCount, p.errors = 0, append(p.errors, err)
	} else {
		p.streakCount, p.longestStall, p.successTime = p.streakCount+1, max(p.longestStall, time.Since(p.successTime)), time.Now()
	}
}

func (a *application) getProgress() progress {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.progress
}

// requireResumption calls injectFault, and waits until every application has used keyCount keys without an error.
func requireResumption(t *testing.T, applications []*application, event string, injectFault func() error) {
	for _, a := range applications {
		a.mutex.Lock()
		a.progress = progress{successTime: time.Now()}
		a.mutex.Unlock()
	}
	require.NoError(t, injectFault())
	for _, a := range applications {
		a.mutex.Lock()
		a.progress.streakCount = 0
		a.mutex.Unlock()
	}
	for _, a := range applications {
		for deadline := time.Now().Add(testTimeout); a.getProgress().streakCount <= keyCount; time.Sleep(10 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "%s has not resumed after %s: %v", a.name, event, a.getProgress().describeErrors())
		}
		p := a.getProgress()
		t.Logf("%s: %-10s longest stall %4d ms, %s", event, a.name, p.longestStall.Milliseconds(), p.describeErrors())
	}
}
