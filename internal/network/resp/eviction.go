package resp

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

// admissionRetryInterval separates the attempts of a connection that waits for an eviction.
const admissionRetryInterval = 10 * time.Millisecond

// unauthenticatedSocket is an admitted connection that has not sent a valid password.
type unauthenticatedSocket struct {
	client     *clientSocket
	admittedAt time.Duration
}

// waitForAdmission is addConnection. At the connection limit it waits for up to limits.evictionDelay, while any connection can
// still become evictable.
func (s *Server) waitForAdmission(client *clientSocket) (id int64, isAdmitted bool) {
	for deadline := s.readClock() + s.limits.evictionDelay; ; {
		isLastAttempt := s.readClock() >= deadline || !s.hasUnauthenticated()
		if id, isAdmitted = s.addConnection(client); isAdmitted || isLastAttempt || sleep.ForDuration(s.readCtx, admissionRetryInterval) != nil {
			return id, isAdmitted
		}
	}
}

func (s *Server) hasUnauthenticated() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unauthenticated.Len() > 0
}

// evictUnauthenticated closes the oldest such connection, unless that is younger than limits.evictionDelay. The caller holds the mutex.
func (s *Server) evictUnauthenticated() (isEvicted bool) {
	oldest := s.unauthenticated.Front()
	if oldest == nil || s.readClock()-oldest.Value.(unauthenticatedSocket).admittedAt < s.limits.evictionDelay {
		return false
	}
	evicted := s.unauthenticated.Remove(oldest).(unauthenticatedSocket).client
	go func() { _ = evicted.QuotaConn.Close() }() // It waits for the end of a read.
	return true
}

func (s *Server) forbidEviction(client *clientSocket) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if client.unauthenticated != nil {
		s.unauthenticated.Remove(client.unauthenticated) // It ignores an element that it no longer has.
	}
}
