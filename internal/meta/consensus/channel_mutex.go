package consensus

import "sync"

// channelMutex is a mutex that may be held for long, as during a sync. Its waiters block on a channel, so the clock of
// testing/synctest keeps running while a test stalls the holder. The zero value is unlocked.
type channelMutex struct {
	createOnce sync.Once
	holder     chan struct{}
}

func (m *channelMutex) Lock() {
	m.createOnce.Do(func() { m.holder = make(chan struct{}, 1) })
	m.holder <- struct{}{}
}

func (m *channelMutex) Unlock() { <-m.holder }
