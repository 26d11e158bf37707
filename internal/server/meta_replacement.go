package server

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/discovery"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Removed or demoted founders that restart on empty or restored directories elect a leader, because their disks equal those of a new or a
// restarted cluster. Invariant: a member that finds the members that have replaced it to be running acts as no leader. It answers no
// command, and sends their list to its nodes and clients. If they stop, it may be the group from which a lost service is rebuilt.

// replacementPollInterval is the period at which a member checks whether a search is needed.
const replacementPollInterval = 100 * time.Millisecond

// watchReplacement keeps replacingList current until ctx ends. It searches at the start, and while the member leads at most half of the nodes.
func (s *metaServer) watchReplacement(ctx context.Context, directory *discovery.Directory) {
	for isFirst, delay := true, time.Duration(0); sleep.ForDuration(ctx, delay) == nil; isFirst = false {
		var own *model.MemberList
		s.loop.run(func() {
			if leader := s.service.GetLeader(); isFirst || s.replacingList != nil || leader != nil && !leader.HasLiveMajority() {
				own = s.newOwnList()
			}
		})
		if delay = replacementPollInterval; own != nil {
			list := directory.FindReplacingList(ctx, own)
			s.loop.run(func() { s.setReplacingList(list) })
			delay = discovery.SearchInterval
		}
	}
}

// newOwnList returns a list without members, at the position of the applied configuration.
func (s *metaServer) newOwnList() *model.MemberList {
	_, index, _ := s.member.ListMembers()
	return &model.MemberList{Epoch: s.service.GetState().Lineage.GetEpoch(), Index: index}
}

// setReplacingList takes a result of discovery.Directory.FindReplacingList. A member that has been added, or has caught up, has a later configuration.
func (s *metaServer) setReplacingList(list *model.MemberList) {
	if list != nil && !list.IsNewerThan(s.newOwnList()) {
		list = nil
	}
	if list == s.replacingList {
		return
	}
	if s.replacingList = list; list != nil {
		s.broadcastMemberList(list)
	}
	s.announceTerm(s.term)
}

// checkReplacement returns a meta.ErrNotLeader that names the members of replacingList, if this member leads despite that list.
func (s *metaServer) checkReplacement() error {
	if s.replacingList == nil || s.term == 0 {
		return nil
	}
	var names []string
	for _, member := range s.replacingList.Members {
		names = append(names, member.Name+" at "+member.Address)
	}
	return fmt.Errorf("%w: %s have replaced it, and are running; stop it, or stop them if it is to replace them. "+
		"If they list it, start it on an empty directory while the other members of its group are stopped", meta.ErrNotLeader, strings.Join(names, ", "))
}

// getAnnouncedTerm returns the term in which this member acts as the leader toward nodes and clients, or 0.
func (s *metaServer) getAnnouncedTerm() uint64 {
	if s.replacingList != nil {
		return 0
	}
	return s.term
}

// newAnnouncement returns the message that tells a node whether this member leads.
func (s *metaServer) newAnnouncement() *wire.Redirect {
	return &wire.Redirect{Term: s.getAnnouncedTerm()}
}
