package resp

import "time"

// unauthenticatedSocket is an admitted connection that has not sent a valid password.
type unauthenticatedSocket struct {
	client     *clientSocket
	admittedAt time.Duration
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
