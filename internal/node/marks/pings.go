package marks

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const pingInterval = model.HolderPingTimeout / 10

// PingHolders is called at each tick, with the send time of the last renewed heartbeat.
func (s *Sender) PingHolders(renewedAt time.Duration) {
	now := s.env.Replicas.Now()
	if now < max(s.nextPingAt, renewedAt+2*pingInterval) {
		return
	}
	s.nextPingAt = now + pingInterval
	for _, holder := range s.holders {
		if holder.IsPinged {
			s.sendPing(holder, now)
		}
	}
}

func (s *Sender) sendPing(holder *holderProgress, now time.Duration) {
	s.env.SendPing(holder.Member.Node, &wire.HolderPing{Grant: holder.Grant, HolderRun: holder.Run, SentAt: now})
}

// EchoPing returns ping to the node from, unless the metadata leader has fenced its grant.
func (s *Store) EchoPing(from model.NodeID, ping wire.HolderPing) {
	if held := s.byGrant[ping.Grant]; held == nil || !held.isFenced {
		ping.IsEcho = true
		s.env.SendPing(from, &ping)
	}
}

// HandleEcho takes a holder's answer to a ping.
func (s *Sender) HandleEcho(echo wire.HolderPing) {
	if holder := s.findHolder(echo.Grant); holder != nil {
		holder.pingedAt = max(holder.pingedAt, echo.SentAt)
	}
	s.unreached = slices.DeleteFunc(s.unreached, func(holder *holderProgress) bool { return holder.Grant == echo.Grant })
}

// HasLostHolders reports whether the holders may have fenced the run. renewedAt is as in PingHolders.
func (s *Sender) HasLostHolders(renewedAt time.Duration) bool {
	lostCount, now := 0, s.env.Replicas.Now()
	for _, holder := range s.holders {
		if holder.IsPinged && now >= max(holder.pingedAt, renewedAt)+model.HolderPingTimeout {
			lostCount++
		}
	}
	return lostCount >= model.LostHolderCount
}
