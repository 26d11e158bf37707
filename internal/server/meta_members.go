package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/meta/consensus"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
)

const (
	memberListInterval = 50 * time.Millisecond
	// memberStartTimeout is how long `meta add` waits for the member's process to answer.
	memberStartTimeout = 8 * time.Second
	// admissionTimeout is how long one request of that command follows the member's progress.
	admissionTimeout = 3 * time.Second
)

// updateMemberList passes the applied configuration to the service, and a stored one to the nodes and clients.
func (s *metaServer) updateMemberList() {
	s.updateMembershipPolicy()
	s.setReplacingList(s.replacingList)
	members, index, isStored := s.member.ListMembers()
	s.metas = members
	s.service.SetMembers(members)
	list := &model.MemberList{Epoch: s.service.GetState().Lineage.GetEpoch(), Index: index}
	if known, _ := s.directory.GetList(); !isStored || !list.IsNewerThan(known) {
		return
	}
	list.Members = slices.DeleteFunc(slices.Clone(members), func(member config.Meta) bool { return member.Address == "" })
	s.directory.UpdateList(list)
	s.broadcastMemberList(list)
}

func (s *metaServer) broadcastMemberList(list *model.MemberList) {
	for _, conn := range s.nodeConns {
		conn.Send(list)
	}
	for conn := range s.listSubscribers {
		conn.Send(list)
	}
}

// updateMembershipPolicy follows the applied state. A leader applies an entry at its confirmation, so Apply would be too early.
func (s *metaServer) updateMembershipPolicy() {
	state := s.service.GetState()
	var replaceAfter time.Duration
	if state.Definition != nil {
		replaceAfter = state.Definition.Settings.ReplaceAfter
	}
	s.member.SetReplaceAfter(replaceAfter)
	if _, index := state.GetRebuildEntry(); index != 0 {
		s.member.RequireStoredConfiguration() // Nodes may have the list of the lost group, which only a stored one supersedes.
	}
}

// sendMemberList sends the replacing list or else the published one, unless the receiver has known or a newer one.
func (s *metaServer) sendMemberList(conn *transport.Conn, known *model.MemberList) {
	published, _ := s.directory.GetList()
	if list := cmp.Or(s.replacingList, published); list.IsNewerThan(known) {
		conn.Send(list)
	}
}

func (s *metaServer) addMemberHandlers(mux *http.ServeMux) {
	handleAdmin(mux, s, api.PathAddMember, func(_ *meta.Leader, request *api.Request, done func(api.MemberChange, error)) {
		if request.Member == nil {
			done(api.MemberChange{}, errMalformed)
		} else if err := config.ValidateMeta(*request.Member); err != nil {
			done(api.MemberChange{}, err)
		} else if _, isNode := s.service.GetState().Definition.FindNode(request.Member.Name); isNode {
			done(api.MemberChange{}, fmt.Errorf("%s is the name of a node", request.Member.Name))
		} else {
			s.changeMembers(done, func(term uint64) (bool, error) { return s.followAdmission(term, *request.Member) })
		}
	})
	handleAdmin(mux, s, api.PathRemoveMember, func(_ *meta.Leader, request *api.Request, done func(api.MemberChange, error)) {
		s.changeMembers(done, func(term uint64) (bool, error) { return true, s.member.RemoveMember(term, request.Name) })
	})
}

// followAdmission repeats the addition of member until it is complete, for about admissionTimeout.
func (s *metaServer) followAdmission(term uint64, member config.Meta) (isComplete bool, err error) {
	for start := time.Now(); ; time.Sleep(memberListInterval) {
		ctx, cancel := context.WithTimeout(context.Background(), memberStartTimeout)
		isComplete, err = s.member.AddMember(ctx, term, member)
		if cancel(); isComplete || err != nil || time.Since(start) > admissionTimeout {
			return isComplete, err
		}
	}
}

// changeMembers runs change off the loop, and then done on it.
func (s *metaServer) changeMembers(done func(api.MemberChange, error), change func(term uint64) (isComplete bool, err error)) {
	if s.service.GetState().Definition == nil {
		done(api.MemberChange{}, errors.New("the members can change only after `salvor bootstrap`"))
		return
	}
	s.updateMembershipPolicy()
	var result api.MemberChange
	var err error
	term := s.term
	s.Go(func() { result.IsComplete, err = change(term) }, func() {
		if errors.Is(err, consensus.ErrLeadershipEnded) {
			err = meta.ErrNotLeader
		}
		s.updateMemberList()
		for _, member := range s.metas {
			result.Members = append(result.Members, api.MemberRole{Name: member.Name, Role: api.GetMemberRole(member), Address: member.Address})
		}
		done(result, err)
	})
}

// findAdminAddress returns that of the named member in the applied configuration, or "". It runs off the loop.
func (s *metaServer) findAdminAddress(name string) string {
	members, _, _ := s.member.ListMembers()
	if index := slices.IndexFunc(members, func(member config.Meta) bool { return member.Name == name }); index >= 0 {
		return members[index].AdminAddress
	}
	return ""
}
