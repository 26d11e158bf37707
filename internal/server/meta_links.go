package server

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/discovery"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	mismatchInterval    = time.Second
	startReportInterval = 250 * time.Millisecond
	// A node redials an unreachable member after searchInterval while it knows no leader, and otherwise after
	// standbyInterval.
	searchInterval  = 25 * time.Millisecond
	standbyInterval = 250 * time.Millisecond
	// metaSilenceTimeout is the silence of the leader after which a node tests its other connections.
	metaSilenceTimeout = 600 * time.Millisecond
	// leaderProbeInterval is the period at which it then writes to the leader too, which compares what the members hear.
	leaderProbeInterval = 200 * time.Millisecond
)

// metaLink is a node's connection to one metadata member.
type metaLink struct {
	member config.Meta
	conn   *transport.Conn
	// term is nonzero while the member says that it leads.
	term uint64
	// heardAt is the time of the member's last message. awaitsAnswer is set from a probe that names it until its next message.
	heardAt      time.Duration
	awaitsAnswer bool
}

// sendProbe names the member if that is silent. The member then answers, and counts the node as cut off until a probe without a name.
func (link *metaLink) sendProbe(now time.Duration) {
	probe := &wire.Redirect{}
	if link.awaitsAnswer = now-link.heardAt >= metaSilenceTimeout; link.awaitsAnswer {
		probe.Leader = link.member.Name
	}
	link.conn.Send(probe)
}

// metaLinks keeps a node connected to every metadata member, and sends to the one that leads the highest
// term. One that the newest member list lacks comes last, since it may lead a group on empty directories.
// A new leader announces itself, so no timeout has to pass before a frozen one is left.
type metaLinks struct {
	server    *nodeServer
	directory *discovery.Directory
	// links holds those that are connected.
	links     []*metaLink
	leader    *metaLink
	hasLeader atomic.Bool
	heardAt   time.Duration
	probedAt  time.Duration
	checks    []memberLinkCheck
}

// start counts the links as background work, so that a stopping node waits until its last heartbeat is written.
func (m *metaLinks) start(ctx context.Context, directory *discovery.Directory) {
	m.directory = directory
	m.server.work.Go(func() {
		directory.FollowEndpoints(ctx, func(ctx context.Context, member config.Meta) { m.maintainLink(ctx, &metaLink{member: member}) })
	})
	go directory.SearchWhileLeaderless(ctx, m.hasLeader.Load)
}

func (m *metaLinks) maintainLink(ctx context.Context, link *metaLink) {
	for ctx.Err() == nil {
		raw, err := m.server.endpoint.Dial(ctx, link.member.Name, link.member.Address, transport.ChannelMeta)
		interval := searchInterval
		if err == nil {
			start := time.Now()
			m.serveLink(ctx, link, transport.NewConn(raw))
			interval -= time.Since(start) // The leader waits only briefly for a node whose connection has closed.
		} else if errors.Is(err, transport.ErrMismatch) {
			m.server.endpoint.Logger.Error("cannot join the metadata member", "member", link.member.Name, "error", err)
			interval = mismatchInterval
		} else if m.hasLeader.Load() && !m.directory.IsListed(link.member) {
			interval = mismatchInterval
		} else if m.hasLeader.Load() {
			interval = standbyInterval
		}
		_ = sleep.ForDuration(ctx, interval)
	}
}

func (m *metaLinks) serveLink(ctx context.Context, link *metaLink, conn *transport.Conn) {
	defer context.AfterFunc(ctx, func() { conn.CloseAfterFlush(closeTimeout) })()
	receive := exchangeRevocations(m.server.endpoint.Credential, credentials.Identity{Role: credentials.RoleMeta, Name: link.member.Name}, conn, func() {})
	reportStartDuring(conn.Send, func() { m.server.run(func() { link.conn, m.links = conn, append(m.links, link) }) })
	m.server.postMessages(receive, func(message wire.Message) {
		if link.heardAt = m.server.Now(); link.awaitsAnswer {
			link.sendProbe(link.heardAt)
		}
		if announcement, isRedirect := message.(*wire.Redirect); isRedirect {
			if announcement.Term != link.term {
				m.setTerm(link, announcement.Term)
			}
			return
		}
		if list, isList := message.(*model.MemberList); isList {
			m.directory.UpdateList(list)
			m.selectLeader(nil)
		} else if link == m.leader {
			m.heardAt = m.server.Now()
			if fence, isFence := message.(*wire.Fence); isFence && len(fence.ProbedMembers) > 0 {
				m.startLinkCheck(fence)
			} else {
				m.server.node.HandleMetaMessage(message)
			}
		}
	})
	m.server.run(func() {
		link.conn, m.links = nil, slices.DeleteFunc(m.links, func(other *metaLink) bool { return other == link })
		m.setTerm(link, 0)
	})
}

// reportStartDuring sends a report at each startReportInterval while waitForLoop runs. The loop begins once the log is read.
func reportStartDuring(send func(wire.Message) bool, waitForLoop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		for isOpen := true; isOpen && sleep.ForDuration(ctx, startReportInterval) == nil; {
			isOpen = send(&wire.Redirect{Term: wire.StartingTerm})
		}
	}()
	waitForLoop()
}

func (m *metaLinks) setTerm(changed *metaLink, term uint64) {
	changed.term = term
	m.selectLeader(changed)
}

func (m *metaLinks) isPreferred(link, other *metaLink) bool {
	if isListed := m.directory.IsListed(link.member); isListed != m.directory.IsListed(other.member) {
		return isListed
	}
	return link.term > other.term
}

// selectLeader follows a new term of changed, or a new member list if that is nil.
func (m *metaLinks) selectLeader(changed *metaLink) {
	previous := m.leader
	m.leader = nil
	for _, link := range m.links {
		if link.term != 0 && (m.leader == nil || m.isPreferred(link, m.leader)) {
			m.leader = link
		}
	}
	m.hasLeader.Store(m.leader != nil)
	if m.leader != nil && (m.leader != previous || m.leader == changed) {
		m.heardAt = m.server.Now()
		m.server.node.HandleMetaConnected()
	}
}

func (m *metaLinks) send(message wire.Message) {
	if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat && m.server.endpoint.Credential != nil {
		heartbeat.Stats.CredentialFailure = m.server.endpoint.Credential.GetFailure()
	}
	if m.leader != nil {
		m.leader.conn.Send(message)
	}
}

// tick writes to the idle connections while the leader is silent. A member whose machine has rebooted
// answers with a reset, and is then dialled again.
func (m *metaLinks) tick() {
	m.finishLinkChecks()
	if m.server.Now()-m.heardAt < metaSilenceTimeout {
		return
	}
	if m.leader != nil && m.server.Now()-m.probedAt >= leaderProbeInterval {
		m.probedAt = m.server.Now()
		m.leader.sendProbe(m.probedAt)
	}
	for _, link := range m.links {
		if link != m.leader {
			link.sendProbe(m.server.Now())
		}
	}
}
