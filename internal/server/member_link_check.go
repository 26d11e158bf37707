package server

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// memberLinkCheck is a node's survey with wire.Fence.ProbedMembers. Its connections to followers are idle, so they may have failed unnoticed.
type memberLinkCheck struct {
	request   *wire.Fence
	startedAt time.Duration
}

// getReply returns the answer once every probed member has been heard, or the check has timed out, and otherwise nil.
func (c memberLinkCheck) getReply(links []*metaLink, now time.Duration) *wire.FenceReply {
	reached := slices.DeleteFunc(slices.Clone(c.request.ProbedMembers), func(name string) bool {
		return !slices.ContainsFunc(links, func(link *metaLink) bool { return link.member.Name == name && link.heardAt >= c.startedAt })
	})
	if len(reached) < len(c.request.ProbedMembers) && now-c.startedAt < wire.LinkCheckTimeout {
		return nil
	}
	return &wire.FenceReply{Run: c.request.Run, Survey: c.request.Survey, ReachedMembers: reached}
}

// startLinkCheck sends each probed member a probe that asks for an answer.
func (m *metaLinks) startLinkCheck(request *wire.Fence) {
	m.checks = append(m.checks, memberLinkCheck{request, m.server.Now()})
	for _, link := range m.links {
		if slices.Contains(request.ProbedMembers, link.member.Name) {
			link.awaitsAnswer = true
			link.conn.Send(&wire.Redirect{Leader: link.member.Name})
		}
	}
}

func (m *metaLinks) finishLinkChecks() {
	m.checks = slices.DeleteFunc(m.checks, func(check memberLinkCheck) bool {
		reply := check.getReply(m.links, m.server.Now())
		if reply != nil {
			m.send(reply)
		}
		return reply != nil
	})
}
