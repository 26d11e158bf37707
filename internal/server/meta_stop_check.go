package server

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
)

// checkStop is meta.Leader.CheckStop. If this member is a target, the remaining voters must also be able to elect its successor,
// and the nodes must reach them.
func (s *metaServer) checkStop(leader *meta.Leader, request *api.Request, done func(api.StopCheck, error)) {
	leader.CheckStop(request.Nodes, func(check api.StopCheck, err error) {
		if err != nil || check.LosesQuorum || len(check.RemainingVoters) == 0 || slices.Contains(check.RemainingVoters, s.name) {
			done(check, err)
			return
		}
		quorumSize := s.cluster.WithMetas(s.metas).GetQuorumSize()
		var unreached map[string][]string
		s.Go(func() { unreached = s.member.CheckLinks(check.RemainingVoters) }, func() {
			if addMemberLinks(&check, unreached, quorumSize); s.service.GetLeader() == leader {
				leader.CheckMemberLinks(request.Nodes, check, done)
			} else {
				done(check, meta.ErrNotLeader)
			}
		})
	})
}

// addMemberLinks makes check fail unless one of its remaining voters reaches enough others for a quorum, in both directions.
func addMemberLinks(check *api.StopCheck, unreached map[string][]string, quorumSize int) {
	var failedLinks []api.Link
	for _, candidate := range check.RemainingVoters {
		voteCount := 0
		for _, voter := range check.RemainingVoters {
			if slices.Contains(unreached[candidate], voter) || slices.Contains(unreached[voter], candidate) {
				failedLinks = append(failedLinks, api.NewLink(candidate, voter))
			} else {
				voteCount++
			}
		}
		if voteCount >= quorumSize {
			return
		}
	}
	check.OK, check.LosesQuorum = false, true
	check.AddFailedLinks(failedLinks)
}
