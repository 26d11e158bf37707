package node

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// linkCheck is a survey that awaits the echoes of its peers. It tests links that no partition uses yet, so its silences are no
// evidence of an impairment.
type linkCheck struct {
	reply     *wire.FenceReply
	awaited   []model.NodeID
	startedAt time.Duration
}

func (n *Node) startLinkCheck(fence *wire.Fence) {
	check := &linkCheck{reply: &wire.FenceReply{Run: fence.Run, Survey: fence.Survey}, awaited: slices.Clone(fence.ProbedPeers), startedAt: n.driver.Now()}
	n.health.linkChecks = append(n.health.linkChecks, check)
	n.sendLinkProbes(check, check.startedAt)
}

func (n *Node) sendLinkProbes(check *linkCheck, now time.Duration) {
	for _, peer := range check.awaited {
		n.driver.SendLive(peer, &wire.PeerProbe{Run: n.identity.current.Run, SentAt: now})
	}
}

// tickLinkChecks answers the checks that have timed out, and repeats the probes of the others.
func (n *Node) tickLinkChecks(now time.Duration) {
	n.finishLinkChecks(func(check *linkCheck) bool { return now-check.startedAt >= wire.LinkCheckTimeout })
	for _, check := range n.health.linkChecks {
		n.sendLinkProbes(check, now)
	}
}

// noteLinkEcho counts echo for each check that began before its probe.
func (n *Node) noteLinkEcho(from model.NodeID, echo *wire.PeerProbe) {
	for _, check := range n.health.linkChecks {
		if index := slices.Index(check.awaited, from); index >= 0 && echo.Run == n.identity.current.Run && echo.SentAt >= check.startedAt {
			check.awaited, check.reply.ReachedPeers = slices.Delete(check.awaited, index, index+1), append(check.reply.ReachedPeers, from)
		}
	}
	n.finishLinkChecks(func(check *linkCheck) bool { return len(check.awaited) == 0 })
}

func (n *Node) finishLinkChecks(isFinished func(*linkCheck) bool) {
	n.health.linkChecks = slices.DeleteFunc(n.health.linkChecks, func(check *linkCheck) bool {
		if !isFinished(check) {
			return false
		}
		n.driver.SendMeta(check.reply)
		return true
	})
}
