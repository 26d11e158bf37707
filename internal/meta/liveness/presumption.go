package liveness

import "slices"

func (t *Tracker) HasPresumedNodes() bool {
	return slices.ContainsFunc(t.sessions, func(s *Session) bool { return s.health == healthPresumed })
}

// IsViewCurrent reports whether no node is about to be declared down, because its connection has closed or a
// new leader has not heard from it. A report waits for that, so it agrees with the next one.
func (t *Tracker) IsViewCurrent() bool {
	return t.IsHalted() || !slices.ContainsFunc(t.sessions, func(s *Session) bool { return s.health == healthPresumed || s.health == healthDisconnected })
}
