package router

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/discovery"
	"github.com/pinecrest-freight/salvor/internal/network/routepack"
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
	// probeInterval separates the dials of one member while no leader sends routes. A member that answers is asked again on the same
	// connection, at intervals that double up to maxRepetitionInterval. It sends its routes unasked once it leads.
	probeInterval         = 20 * time.Millisecond
	maxRepetitionInterval = 500 * time.Millisecond
	// A Router without a request for idleTimeout is idle. Every node of a cluster may hold one, and each attempt costs a member a
	// handshake and all routes. So it keeps a silent stream until silenceTimeout, and separates its attempts by
	// idleProbeInterval plus up to idleProbeDelayPerNode for each node (journal/leader-load-of-many-nodes.md).
	idleTimeout           = 5 * time.Second
	idleProbeInterval     = 250 * time.Millisecond
	idleProbeDelayPerNode = 4 * time.Millisecond
	// followerDelay is how long the leader may take to answer before a follower is used.
	followerDelay = 100 * time.Millisecond
	// cachedFollowerDelay is how long a follower must name a leader that sends nothing, before it replaces cached routes. It exceeds the
	// time for which followers name a dead leader, so a failover makes no client dial them.
	cachedFollowerDelay = 1500 * time.Millisecond
)

// subscription keeps a Router's routes current. One goroutine per metadata member asks that member for
// routes whenever no leader sends them, so a dead or frozen member delays no other. Router.mutex guards it.
type subscription struct {
	router    *Router
	directory *discovery.Directory
	// source is the stream whose replies are applied, or nil.
	source *routeStream
	// searchStart is when the last stream from a leader ended, or the subscription began.
	searchStart time.Time
	// leaderSeenAt is when a leader last replied or a member named one, or when the subscription began. Each pause of the process delays it.
	leaderSeenAt time.Time
	// watchedAt is when watchLeader last ran, or when the subscription began.
	watchedAt time.Time
	// leaderRepliedAt is when a listed leader last replied, or zero.
	leaderRepliedAt time.Time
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
	// isUnlisted is set if the newest member list lacked the member at its last reply. A removed member may lead a group on
	// empty or restored data directories, so it supplies routes only after silenceTimeout without a better source.
	isUnlisted bool
}

// isFromListedLeader reports whether the stream is open, and a listed member has accepted it as the leader. The receiver may be nil.
func (s *routeStream) isFromListedLeader() bool {
	return s != nil && s.leaderOnly && !s.isUnlisted && s.ctx.Err() == nil
}

// getTimeUntilSuspicion returns how long the stream still counts as that of the current leader. The receiver may be nil.
func (s *routeStream) getTimeUntilSuspicion() time.Duration {
	if !s.isFromListedLeader() {
		return 0
	}
	return max(0, suspicionTimeout-time.Since(s.repliedAt))
}

// yieldsToFollower reports whether a follower that names a leader may replace the stream. The receiver may be nil.
func (s *routeStream) yieldsToFollower() bool { return s == nil || s.isLeaderless || s.isUnlisted }

// SetDirectory shares the directory of a node, which searches for the members itself. It must precede every request.
func (r *Router) SetDirectory(directory *discovery.Directory) { r.directory = directory }

func startSubscription(router *Router) {
	now := time.Now()
	subscription := &subscription{router: router, directory: router.directory, searchStart: now, leaderSeenAt: now, watchedAt: now}
	router.subscription = subscription
	go subscription.watchLeader()
	if subscription.directory == nil {
		subscription.directory = discovery.NewDirectory(router.cluster, router.endpoint.Credential)
		go subscription.directory.SearchWhileLeaderless(router.ctx, subscription.hasLeader)
	}
	go func() {
		if credential := router.endpoint.Credential; credential != nil && credential.Role == credentials.RoleClient {
			subscription.directory.FetchRevocations(router.ctx)
			go subscription.directory.FollowRevocations(router.ctx)
		}
		subscription.directory.FollowEndpoints(router.ctx, subscription.followMember)
	}()
}

func (s *subscription) hasLeader() bool {
	s.router.mutex.Lock()
	defer s.router.mutex.Unlock()
	return s.source.getTimeUntilSuspicion() > 0
}

func (s *subscription) followMember(ctx context.Context, member config.Meta) {
	var hasFollowerStream atomic.Bool
	namedLeader, namedAt := "", time.Time{}
	handleRedirect := func(redirect *wire.Redirect) {
		if redirect.Leader != namedLeader {
			namedLeader, namedAt = redirect.Leader, time.Now()
		}
		s.recordRedirect(redirect)
		s.noteMemberLeader(member, redirect)
		if s.needsFollower(redirect, namedAt) && !hasFollowerStream.Swap(true) {
			go func() { // The probes continue, since only their redirects show that member has lost its leader.
				defer hasFollowerStream.Store(false)
				s.runStream(ctx, member, false, s.recordRedirect)
			}()
		}
	}
	for ctx.Err() == nil {
		s.waitForLeaderLoss()
		s.runStream(ctx, member, true, handleRedirect)
		s.waitForNextProbe(ctx)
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
		isOpen := source.isFromListedLeader()
		s.router.mutex.Unlock()
		if delay == 0 && isOpen && s.isIdle() {
			delay = idleProbeInterval
		} else if delay == 0 {
			return
		}
		_ = sleep.ForDuration(source.ctx, delay)
	}
}

func (s *subscription) isIdle() bool {
	s.router.mutex.Lock()
	defer s.router.mutex.Unlock()
	return clock.Now()-s.router.lastSubmitTime >= idleTimeout
}

// waitForNextProbe returns at most idleProbeInterval after a request.
func (s *subscription) waitForNextProbe(ctx context.Context) {
	remaining := idleProbeInterval + rand.N(time.Duration(1+len(s.router.cluster.Nodes))*idleProbeDelayPerNode)
	for ; remaining > 0 && s.isIdle(); remaining -= idleProbeInterval {
		_ = sleep.ForDuration(ctx, min(remaining, idleProbeInterval))
	}
	_ = sleep.ForDuration(ctx, probeInterval)
}

// needsFollower reports whether to take routes from the member that sent redirect. A member without a
// leader may have restarted from an old snapshot, so its routes never replace cached ones. namedAt is when it first named that leader.
func (s *subscription) needsFollower(redirect *wire.Redirect, namedAt time.Time) bool {
	s.router.mutex.Lock()
	defer s.router.mutex.Unlock()
	return s.source.yieldsToFollower() && time.Since(s.searchStart) >= followerDelay &&
		(redirect.Leader != "" && min(time.Since(namedAt), time.Since(s.leaderRepliedAt)) >= cachedFollowerDelay || !s.router.hasRoutes())
}

// runStream applies the replies of member until the stream ends.
func (s *subscription) runStream(ctx context.Context, member config.Meta, leaderOnly bool, handleRedirect func(*wire.Redirect)) {
	stream := &routeStream{memberName: member.Name, leaderOnly: leaderOnly}
	stream.ctx, stream.cancel = context.WithCancel(ctx)
	defer s.endStream(stream)
	request, endpoint := &wire.RoutingRequest{LeaderOnly: leaderOnly}, *s.router.endpoint
	endpoint.OnDial = func(_ string, software model.Software) {
		request.AcceptsPacked = software.Max >= model.PackedRoutesVersion
	}
	socket, err := endpoint.Dial(stream.ctx, member.Name, member.Address, transport.ChannelRouting)
	if err != nil {
		s.router.mutex.Lock()
		defer s.router.mutex.Unlock()
		s.router.noRoutesErr = fmt.Errorf("%w: %s: %s", errNoRoutes, member.Name, err.Error())
		return
	}
	watchdog := time.AfterFunc(silenceTimeout, stream.cancel)
	defer watchdog.Stop()
	conn := transport.NewConn(socket)
	context.AfterFunc(stream.ctx, conn.Close)
	known, _ := s.directory.GetList()
	conn.Send(cmp.Or(known, &model.MemberList{})) // The member answers with each newer list.
	conn.Send(request)
	redirects := make(chan struct{}, 1)
	go s.repeatRequests(stream, redirects, func() {
		watchdog.Reset(silenceTimeout)
		conn.Send(request)
	})
	decoder := routepack.NewDecoder(s.router.cluster.Partitions)
	for hasReplied := false; ; {
		message, _ := conn.Receive()
		if list, isList := message.(*model.MemberList); isList {
			s.directory.UpdateList(list)
			continue
		}
		watchdog.Reset(silenceTimeout)
		if redirect, isRedirect := message.(*wire.Redirect); isRedirect {
			if hasReplied { // The member has ceased to lead.
				s.endStream(stream)
			}
			handleRedirect(redirect)
			watchdog.Stop()
			select {
			case redirects <- struct{}{}:
			default:
			}
			continue
		}
		reply, isReply := message.(*wire.RoutingReply)
		if !isReply {
			return
		}
		hasReplied = true
		if err := cmp.Or(s.router.checkReply(reply), decoder.Unpack(reply)); err != nil {
			cmp.Or(s.router.endpoint.Logger, slog.Default()).Warn("ignored routes", "member", member.Name, "error", err)
			<-stream.ctx.Done() // The watchdog limits the rate of this warning.
			return
		}
		if !s.applyReply(stream, reply, s.directory.IsListed(member)) {
			return
		}
	}
}

// repeatRequests calls sendRequest after each element of redirects, once no leader sends routes. Meanwhile the connection stays idle, so that
// the loss of a leader costs the other members no handshake. Those of thousands of clients would keep them from electing the next.
func (s *subscription) repeatRequests(stream *routeStream, redirects <-chan struct{}, sendRequest func()) {
	for interval := probeInterval; ; interval = min(2*interval, maxRepetitionInterval) {
		select {
		case <-redirects:
		case <-stream.ctx.Done():
			return
		}
		if sleep.ForDuration(stream.ctx, interval/2+rand.N(interval/2)) != nil {
			return
		}
		if s.hasLeader() {
			s.waitForLeaderLoss()
			interval = probeInterval / 2
		}
		s.router.mutex.Lock()
		isSource := s.source == stream
		s.router.mutex.Unlock()
		if isSource || stream.ctx.Err() != nil {
			return
		}
		sendRequest()
	}
}

// applyReply makes stream the source, and returns false if another stream takes precedence.
func (s *subscription) applyReply(stream *routeStream, reply *wire.RoutingReply, isListed bool) bool {
	s.router.mutex.Lock()
	defer s.router.unlockAndNotify()
	if stream.ctx.Err() != nil {
		return false
	}
	if stream.isUnlisted = !isListed; stream.isUnlisted && s.source != stream {
		if s.source != nil && !s.source.isLeaderless || time.Since(s.searchStart) < silenceTimeout {
			return false
		}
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
	if stream.isFromListedLeader() {
		s.leaderRepliedAt = stream.repliedAt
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
