package model

// reservedEpochStep is the distance from an epoch to the one that it can reserve. It exceeds the lead of a forced rebuild, so one
// step passes the epoch of any single interrupted rebuild.
const reservedEpochStep = 2048

// GetReservedEpoch returns the epoch that a LeadershipEpochReservation of the last epoch has announced, or zero. A proven rebuild of
// l needs a higher one, because the service may start that epoch without fencing any node.
func (l *Lineage) GetReservedEpoch() ServiceEpoch {
	for index := l.GetLength() - 1; index >= 0 && l.GetLeadership(index).Epoch == l.GetEpoch(); index-- {
		if held := l.GetLeadership(index); held.Kind == LeadershipEpochReservation {
			return ServiceEpoch{Number: held.Epoch.Number + reservedEpochStep, TieBreaker: uint32(held.Stamp)}
		}
	}
	return ServiceEpoch{}
}

// ChangesEpoch reports whether s, which may be nil, is one of the two steps by which a running service raises its epoch.
func (s *LeadershipStart) ChangesEpoch() bool {
	return s != nil && (s.Kind == LeadershipEpochReservation || s.Kind == LeadershipReservedEpoch)
}
