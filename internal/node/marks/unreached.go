package marks

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Two backups exchange only marks, so no probe tests their link. A dropped holder stays a suspect until it answers again, or else
// each new grant would stall the node's writes for the holder timeout.

// updateUnreached precedes the change of the holders to recorded.
func (s *Sender) updateUnreached(recorded []model.MarkHolder) {
	for _, holder := range s.holders {
		if holder.state == holderSuspected && holder.IsPinged && !slices.Contains(recorded, holder.MarkHolder) {
			s.unreached = append(s.unreached, holder)
		}
	}
	s.unreached = slices.DeleteFunc(s.unreached, func(dropped *holderProgress) bool {
		return slices.ContainsFunc(recorded, func(granted model.MarkHolder) bool { return granted.Member.Node == dropped.Member.Node })
	})
}

// pingUnreached forgets the nodes that share no write set with this one, since those get no grant anyway.
func (s *Sender) pingUnreached() {
	now := s.env.Replicas.Now()
	if len(s.unreached) == 0 || now < s.nextUnreachedPingAt {
		return
	}
	s.nextUnreachedPingAt = now + pingInterval
	s.unreached = slices.DeleteFunc(s.unreached, func(holder *holderProgress) bool {
		_, isShared := s.findSharedPartition(holder)
		return !isShared
	})
	for _, holder := range s.unreached {
		s.sendPing(holder, now)
	}
}
