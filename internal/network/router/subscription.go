package router

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// silenceTimeout ends a subscription. A member sends a reply at least once a second.
	silenceTimeout = 2500 * time.Millisecond
	// suspicionTimeout is the silence of a leader, which sends a reply every 500 ms, after which another may replace it.
	suspicionTimeout = 650 * time.Millisecond
	// probeInterval separates the attempts on one member while no leader sends routes. A Router without a
	// request for idleTimeout uses idleProbeInterval, because every node of a cluster may hold one.
	probeInterval     = 20 * time.Millisecond
	idleProbeInterval = 250 * time.Millisecond
	idleTimeout       = 5 * time.Second
	// followerDelay is how long the leader may take to answer before a follower is used.
	followerDelay = 100 * time.Millisecond
)

// subscription keeps a Router's routes current. One goroutine per metadata member asks that member for
// routes whenever no leader sends them, so a dead or frozen member delays no other. Router.mutex guards it.
type subscription struct {
	router *Router
	// source is the stream whose replies are applied, or nil.
	source *routeStream
	// searchStart is when the last stream from a leader ended, or the subscription began.
	searchStart time.Time
	// leaderSeenAt is when a leader last replied or a member named one, or when the subscription began.
	leaderSeenAt time.Time
}

// routeStream is one connection to a member.
type routeStream struct {
	memberName string
	leaderOnly bool
	ctx        context.Context
	cancel     context.CancelFunc
	repliedAt  time.Time
	// isLeaderless is set while the member names no leader. It still sends keepalives, but learns no new route.
	isLeaderless bool
}

// getTimeUntilSuspicion returns how long the stream still counts as that of the current leader. The receiver may be nil.
func (s *routeStream) getTimeUntilSuspicion() time.Duration {
	if s == nil || !s.leaderOnly || s.ctx.Err() != nil {
		return 0
	}
	return max(0, suspicionTimeout-time.Since(s.repliedAt))
}

// yieldsToFollower reports whether a follower that names a leader may replace the stream. The receiver may be nil.
func (s *routeStream) yieldsToFollower() bool { return s == nil || s.isLeaderless }

func startSubscription(router *Router) {
	subscription := &subscription{router: router, searchStart: time.Now(), leaderSeenAt: time.Now()}
	router.subscription = subscription
	go subscription.watchLeader()
	for _, member := range router.cluster.Metas {
		go subscription.followMember(member)
	}
}

func (s *subscription) followMember(member config.Meta) {
	var hasFollowerStream atomic.Bool
	for s.router.ctx.Err() == nil {
		s.waitForLeaderLoss()
		if redirect := s.runStream(member, true); redirect != nil {
			s.noteMemberLeader(member, redirect)
			if s.needsFollower(redirect) && !hasFollowerStream.Swap(true) {
				go func() { // The probes continue, since only their redirects show that member has lost its leader.
					defer hasFollowerStream.Store(false)
					s.runStream(member, false)
				}()
			}
		}
		select {
		case <-time.After(s.getProbeInterval()):
		case <-s.router.ctx.Done():
		}
	}
}

func (s *subscription) noteMemberLeader(member config.Meta, redirect *wire.Redirect) {
	s.router.mutex.Lock()
	defer s.router.mutex.Unlock()
	if source := s.source; source != nil && !source.leaderOnly && source.memberName == member.Name {
		source.isLeaderless = redirect.Leader == ""
	}
}

func (s *subscription) waitForLeaderLoss() {
	for {
		s.router.mutex.Lock()
		source, delay := s.source, s.source.getTimeUntilSuspicion()
		s.router.mutex.Unlock()
		if delay == 0 {
			return
		}
		_ = sleep.ForDuration(source.ctx, delay)
	}
}

func (s *subscription) getProbeInterval() time.Duration {
	s.router.mutex.Lock()
	defer s.router.mutex.Unlock()
	if clock.Now()-s.router.lastSubmitTime > idleTimeout {
		return idleProbeInterval
	}
	return probeInterval
}

// needsFollower reports whether to take routes from the member that sent redirect. A member without a
// leader may have restarted from an old snapshot, so its routes never replace cached ones.
func (s *subscription) needsFollower(redirect *wire.Redirect) bool {
	s.router.mutex.Lock()
	defer s.router.mutex.Unlock()
	return s.source.yieldsToFollower() && time.Since(s.searchStart) >= followerDelay &&
		(redirect.Leader != "" || !s.router.hasRoutes())
}

// runStream applies the replies of member until the stream ends. It returns the Redirect that ended it, if any.
func (s *subscription) runStream(member config.Meta, leaderOnly bool) *wire.Redirect {
	stream := &routeStream{memberName: member.Name, leaderOnly: leaderOnly}
	stream.ctx, stream.cancel = context.WithCancel(s.router.ctx)
	defer s.endStream(stream)
	socket, err := s.router.endpoint.Dial(stream.ctx, member.Name, member.Address, transport.ChannelRouting)
	if err != nil {
		s.router.mutex.Lock()
		defer s.router.mutex.Unlock()
		s.router.noRoutesErr = fmt.Errorf("%w: %s: %s", errNoRoutes, member.Name, err.Error())
		return nil
	}
	watchdog := time.AfterFunc(silenceTimeout, stream.cancel)
	defer watchdog.Stop()
	conn := transport.NewConn(socket)
	context.AfterFunc(stream.ctx, conn.Close)
	conn.Send(&wire.RoutingRequest{LeaderOnly: leaderOnly})
	for {
		message, _ := conn.Receive()
		reply, isReply := message.(*wire.RoutingReply)
		if !isReply {
			redirect, _ := message.(*wire.Redirect)
			s.recordRedirect(redirect)
			return redirect
		}
		watchdog.Reset(silenceTimeout)
		if err := s.router.checkReply(reply); err != nil {
			cmp.Or(s.router.endpoint.Logger, slog.Default()).Warn("ignored routes", "member", member.Name, "error", err)
			<-stream.ctx.Done() // The watchdog limits the rate of this warning.
			return nil
		}
		if !s.applyReply(stream, reply) {
			return nil
		}
	}
}

// applyReply makes stream the source, and returns false if another stream takes precedence.
func (s *subscription) applyReply(stream *routeStream, reply *wire.RoutingReply) bool {
	s.router.mutex.Lock()
	defer s.router.unlockAndNotify()
	if stream.ctx.Err() != nil {
		return false
	}
	if s.source != nil && s.source != stream {
		if s.source.getTimeUntilSuspicion() > 0 || !stream.leaderOnly && !s.source.yieldsToFollower() {
			return false
		}
		s.source.cancel()
	}
	s.source, stream.repliedAt = stream, time.Now()
	if stream.leaderOnly {
		s.leaderSeenAt = time.Now()
	}
	s.router.applyReply(reply)
	return true
}

func (s *subscription) endStream(stream *routeStream) {
	s.router.mutex.Lock()
	defer s.router.mutex.Unlock()
	if s.source == stream {
		s.source, s.searchStart = nil, time.Now()
	}
	stream.cancel()
}
