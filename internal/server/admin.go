package server

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxAdminRequestSize bounds the body of an operator request.
const maxAdminRequestSize = 1 << 20

// errMalformed marks a request that lacks a parameter.
var errMalformed = errors.New("the request lacks a required parameter")

// errNoNodeWithData answers a rebuild before the first node has halted the empty service.
const errNoNodeWithData = meta.WaitError("the metadata service is empty, and no node with data has connected to it yet; " +
	"start the nodes, check that their data directories are mounted, and repeat the command")

// auditedPaths lists the commands that the leader logs when they succeed.
var auditedPaths = []string{
	api.PathApprove, api.PathDecommission, api.PathRecommission, api.PathSetRebuild, api.PathRebuildMeta,
	api.PathSetSettings, api.PathFinalizeUpgrade, api.PathQuarantinePurge, api.PathRestore, api.PathAddMember, api.PathRemoveMember,
	api.PathConfirmClock,
}

// adminOperation starts an operation on the event loop, and calls done once, at once or later.
type adminOperation[Result any] func(leader *meta.Leader, request *api.Request, done func(Result, error))

func (s *metaServer) newAdminHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+api.PathMember, s.serveMemberReport)
	mux.Handle("POST "+api.PathView, newViewHandler(&s.loop, s.captureView))
	handleAdmin(mux, s, api.PathStatus, func(leader *meta.Leader, _ *api.Request, done func(api.Status, error)) {
		status := leader.GetStatus()
		status.Leader = s.name
		done(status, nil)
	})
	handleAdmin(mux, s, api.PathPartitions, func(leader *meta.Leader, _ *api.Request, done func(api.PartitionList, error)) {
		done(leader.ListPartitions(), nil)
	})
	s.addArchiveHandlers(mux)
	s.addMemberHandlers(mux)
	handleAdmin(mux, s, api.PathEvents, listEvents)
	handleAdmin(mux, s, api.PathLineage, func(leader *meta.Leader, _ *api.Request, done func(api.Lineage, error)) {
		done(leader.GetLineage(), nil)
	})
	handleAdmin(mux, s, api.PathTimings, func(leader *meta.Leader, _ *api.Request, done func(api.Timings, error)) {
		done(leader.GetTimings(), nil)
	})
	handleAdmin(mux, s, api.PathDiagnose, func(leader *meta.Leader, request *api.Request, done func(api.Diagnosis, error)) {
		if len(request.CheckedPartitions) > 0 {
			leader.DiagnoseWithTables(request.CheckedPartitions, request.LookupID, done)
		} else if request.Brief {
			leader.DiagnoseBriefly(request.Partition, done)
		} else {
			leader.Diagnose(request.Partition, done)
		}
	})
	handleAdmin(mux, s, api.PathRecover, func(leader *meta.Leader, request *api.Request, done func(api.Recovery, error)) {
		leader.Recover(request.Partition, done)
	})
	handleAdmin(mux, s, api.PathApprove, func(leader *meta.Leader, request *api.Request, done func(api.Recovery, error)) {
		if request.Partition == nil || request.Token == "" || request.Operator == "" {
			done(api.Recovery{}, errMalformed)
			return
		}
		leader.Approve(*request.Partition, request.Token, request.Operator, done)
	})
	handleAdmin(mux, s, api.PathHistory, func(leader *meta.Leader, request *api.Request, done func(api.History, error)) {
		if request.Partition == nil {
			done(api.History{}, errMalformed)
			return
		}
		done(leader.GetHistory(*request.Partition), nil)
	})
	for path, kind := range map[string]wire.TaskKind{api.PathCheckpoint: wire.TaskCheckpoint, api.PathScrub: wire.TaskScrub} {
		handleAdmin(mux, s, path, func(leader *meta.Leader, request *api.Request, done func(api.TaskState, error)) {
			leader.PollTask(kind, request.TaskID, done)
		})
	}
	handleAdmin(mux, s, api.PathQuarantineList, (*meta.Leader).PollQuarantineList)
	handleAdmin(mux, s, api.PathQuarantineExport, (*meta.Leader).PollQuarantinePage)
	handleAdmin(mux, s, api.PathQuarantinePurge, func(leader *meta.Leader, request *api.Request, done func(api.TaskState, error)) {
		leader.PollPurge(request.TaskID, request.Node, request.Names, done)
	})
	handleAdmin(mux, s, api.PathCheckStop, s.checkStop)
	handleAdmin(mux, s, api.PathDrain, func(leader *meta.Leader, request *api.Request, done func(api.DrainState, error)) {
		leader.Drain(request.Node, done)
	})
	handleAdmin(mux, s, api.PathCancelDrain, func(leader *meta.Leader, request *api.Request, done func(struct{}, error)) {
		leader.CancelDrain(request.Node, func(err error) { done(struct{}{}, err) })
	})
	handleAdmin(mux, s, api.PathDecommission, func(leader *meta.Leader, request *api.Request, done func(struct{}, error)) {
		leader.Decommission(request.Nodes, func(err error) { done(struct{}{}, err) })
	})
	handleAdmin(mux, s, api.PathRecommission, func(leader *meta.Leader, request *api.Request, done func(struct{}, error)) {
		leader.Recommission(request.Nodes, func(err error) { done(struct{}{}, err) })
	})
	handleAdmin(mux, s, api.PathBootstrap, func(leader *meta.Leader, request *api.Request, done func(api.Bootstrap, error)) {
		if request.Cluster == nil {
			done(api.Bootstrap{}, errMalformed)
		} else if err := request.Cluster.Validate(); err != nil {
			done(api.Bootstrap{}, err)
		} else {
			leader.BootstrapWithOptions(request.Cluster, request.Bootstrap, done)
		}
	})
	handleAdmin(mux, s, api.PathSettings, func(leader *meta.Leader, _ *api.Request, done func(api.Settings, error)) {
		done(leader.GetSettings(), nil)
	})
	handleAdmin(mux, s, api.PathSetSettings, func(leader *meta.Leader, request *api.Request, done func(api.Settings, error)) {
		leader.SetSettings(request.Assignments, done)
	})
	handleAdmin(mux, s, api.PathConfirmClock, func(leader *meta.Leader, request *api.Request, done func(api.ClockJump, error)) {
		leader.ConfirmClockJump(request.Time, done)
	})
	handleAdmin(mux, s, api.PathFinalizeUpgrade, func(leader *meta.Leader, _ *api.Request, done func(api.Upgrade, error)) {
		leader.FinalizeUpgrade(done)
	})
	handleAdmin(mux, s, api.PathSetRebuild, func(leader *meta.Leader, request *api.Request, done func(api.RebuildStatus, error)) {
		leader.SetRebuild(request.Rebuild, done)
	})
	handleAdmin(mux, s, api.PathEstimateRebuild,
		func(leader *meta.Leader, request *api.Request, done func(api.RebuildEstimate, error)) {
			done(leader.EstimateRebuild(request.Nodes))
		})
	for path, isDryRun := range map[string]bool{api.PathRebuildMeta: false, api.PathPreviewMetaRebuild: true} {
		handleAdmin(mux, s, path, func(leader *meta.Leader, request *api.Request, done func(api.MetaRebuild, error)) {
			leader.RestoreMetadata(api.MetaRebuildRequest{
				Gone: request.Nodes, Listed: request.ListedNodes, DryRun: isDryRun, WasHalted: request.WasHalted, Force: request.Force, Keep: request.Node,
				IgnoresArchiveErrors: request.IgnoresArchiveErrors,
			}, done)
		})
	}
	// A web page must not be able to make the operator's browser send a command.
	return http.NewCrossOriginProtection().Handler(mux)
}

// checkLeader returns why leader, which is nil on a follower, cannot serve path now.
func checkLeader(leader *meta.Leader, path string, request *api.Request) error {
	if leader == nil {
		return meta.ErrNotLeader
	}
	if path == api.PathBootstrap {
		return nil
	}
	err := leader.CheckReady(request.Partition)
	isReport := path == api.PathStatus || path == api.PathPartitions || path == api.PathDiagnose
	if isReport && !leader.IsViewCurrent() && !errors.Is(err, meta.ErrNodesUnheard) {
		return meta.ErrNotLeader
	}
	if err == nil && (path == api.PathQuarantineExport || path == api.PathQuarantinePurge) {
		err = leader.CheckCommandVersion(request.MaxVersion)
	}
	if err == nil && request.PartitionCount != 0 {
		return leader.CheckPartitionCount(request.PartitionCount)
	}
	isRebuild := path == api.PathRebuildMeta || path == api.PathPreviewMetaRebuild
	if (isRebuild || path == api.PathStatus) && errors.Is(err, meta.ErrRolledBack) {
		return nil
	} else if isRebuild && errors.Is(err, meta.ErrNotBootstrapped) {
		return errNoNodeWithData
	}
	return err
}

// confirmAnswer sends err to finished once a quorum has confirmed that this member still leads, and otherwise
// meta.ErrNotLeader. A leader that was paused or cut off takes a moment to notice its successor.
func (s *metaServer) confirmAnswer(err error, finished chan<- error) {
	if errors.Is(err, meta.ErrNotLeader) {
		finished <- err
		return
	}
	go func(term uint64) {
		if !s.member.ConfirmLeadership(term) {
			err = meta.ErrNotLeader
		}
		finished <- err
	}(s.term)
}

func handleAdmin[Result any](mux *http.ServeMux, s *metaServer, path string, operation adminOperation[Result]) {
	mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, httpRequest *http.Request) {
		request, err := decodeAdminRequest(writer, httpRequest)
		if err != nil {
			admin.WriteJSON(writer, http.StatusBadRequest, api.Error{Message: "malformed request: " + err.Error()})
			return
		}
		var result Result
		finished := make(chan error, 1)
		s.loop.run(func() {
			leader := s.service.GetLeader()
			if err := cmp.Or(s.checkReplacement(), checkLeader(leader, path, &request)); err != nil {
				s.confirmAnswer(err, finished)
				return
			}
			operation(leader, &request, func(value Result, err error) {
				if err == nil && slices.Contains(auditedPaths, path) {
					parameters, _ := json.Marshal(request) // It was decoded from JSON.
					s.logger.Info("operator command", "path", path, "request", string(parameters))
				}
				result = value
				s.confirmAnswer(err, finished)
			})
		})
		select {
		case <-httpRequest.Context().Done():
		case err := <-finished:
			switch {
			case err == nil:
				admin.WriteJSON(writer, http.StatusOK, result)
			case errors.Is(err, meta.ErrNotLeader):
				leaderName := s.getOtherLeader()
				admin.WriteJSON(writer, http.StatusServiceUnavailable, api.Error{
					Message: err.Error(), Leader: leaderName, LeaderAddress: s.findAdminAddress(leaderName), AwaitsNodes: errors.Is(err, meta.ErrNodesUnheard),
					IsWaiting: errors.As(err, new(meta.WaitError)),
				})
			case errors.Is(err, errMalformed):
				admin.WriteJSON(writer, http.StatusBadRequest, api.Error{Message: err.Error()})
			default:
				admin.WriteJSON(writer, http.StatusConflict, api.Error{Message: err.Error()})
			}
		}
	})
}

// decodeAdminRequest takes the operator from the certificate, if the cluster has credentials.
func decodeAdminRequest(writer http.ResponseWriter, httpRequest *http.Request) (request api.Request, err error) {
	maxSize := int64(maxAdminRequestSize)
	if httpRequest.URL.Path == api.PathRestore {
		maxSize = maxRestoreRequestSize
	}
	err = json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, maxSize)).Decode(&request)
	if httpRequest.TLS != nil {
		request.Operator = credentials.GetPeerIdentity(httpRequest.TLS).Name
	}
	return request, err
}
