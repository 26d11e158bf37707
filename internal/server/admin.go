package server

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxAdminRequestSize bounds the body of an operator request.
const maxAdminRequestSize = 1 << 20

// errMalformed marks a request that lacks a parameter.
var errMalformed = errors.New("the request lacks a required parameter")

// auditedPaths lists the commands that the leader logs when they succeed.
var auditedPaths = []string{
	admin.PathApprove, admin.PathDecommission, admin.PathRecommission, admin.PathSetRebuild, admin.PathRebuildMeta,
	admin.PathSetSettings, admin.PathFinalizeUpgrade, admin.PathQuarantinePurge, admin.PathRestore,
}

// adminOperation starts an operation on the event loop, and calls done once, at once or later.
type adminOperation[Result any] func(leader *meta.Leader, request *admin.Request, done func(Result, error))

func (s *metaServer) newAdminHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+admin.PathMember, s.serveMemberReport)
	mux.Handle("POST "+admin.PathView, newViewHandler(&s.loop, s.captureView))
	handleAdmin(mux, s, admin.PathStatus, func(leader *meta.Leader, _ *admin.Request, done func(admin.Status, error)) {
		status := leader.GetStatus()
		status.Leader = s.name
		done(status, nil)
	})
	handleAdmin(mux, s, admin.PathPartitions, func(leader *meta.Leader, _ *admin.Request, done func(admin.PartitionList, error)) {
		done(leader.ListPartitions(), nil)
	})
	s.addArchiveHandlers(mux)
	handleAdmin(mux, s, admin.PathEvents, listEvents)
	handleAdmin(mux, s, admin.PathTimings, func(leader *meta.Leader, _ *admin.Request, done func(admin.Timings, error)) {
		done(leader.GetTimings(), nil)
	})
	handleAdmin(mux, s, admin.PathDiagnose, func(leader *meta.Leader, request *admin.Request, done func(admin.Diagnosis, error)) {
		if request.Brief {
			leader.DiagnoseBriefly(request.Partition, done)
		} else {
			leader.Diagnose(request.Partition, done)
		}
	})
	handleAdmin(mux, s, admin.PathRecover, func(leader *meta.Leader, request *admin.Request, done func(admin.Recovery, error)) {
		leader.Recover(request.Partition, done)
	})
	handleAdmin(mux, s, admin.PathApprove, func(leader *meta.Leader, request *admin.Request, done func(admin.Recovery, error)) {
		if request.Partition == nil || request.Token == "" || request.Operator == "" {
			done(admin.Recovery{}, errMalformed)
			return
		}
		leader.Approve(*request.Partition, request.Token, request.Operator, done)
	})
	handleAdmin(mux, s, admin.PathHistory, func(leader *meta.Leader, request *admin.Request, done func(admin.History, error)) {
		if request.Partition == nil {
			done(admin.History{}, errMalformed)
			return
		}
		done(leader.GetHistory(*request.Partition), nil)
	})
	for path, kind := range map[string]wire.TaskKind{admin.PathCheckpoint: wire.TaskCheckpoint, admin.PathScrub: wire.TaskScrub} {
		handleAdmin(mux, s, path, func(leader *meta.Leader, request *admin.Request, done func(admin.TaskState, error)) {
			leader.PollTask(kind, request.TaskID, done)
		})
	}
	handleAdmin(mux, s, admin.PathQuarantineList, (*meta.Leader).PollQuarantineList)
	handleAdmin(mux, s, admin.PathQuarantineExport, (*meta.Leader).PollQuarantinePage)
	handleAdmin(mux, s, admin.PathQuarantinePurge, func(leader *meta.Leader, request *admin.Request, done func(admin.TaskState, error)) {
		leader.PollPurge(request.TaskID, request.Node, request.Names, done)
	})
	handleAdmin(mux, s, admin.PathCheckStop, func(leader *meta.Leader, request *admin.Request, done func(admin.StopCheck, error)) {
		leader.CheckStop(request.Nodes, done)
	})
	handleAdmin(mux, s, admin.PathDrain, func(leader *meta.Leader, request *admin.Request, done func(admin.DrainState, error)) {
		leader.Drain(request.Node, done)
	})
	handleAdmin(mux, s, admin.PathCancelDrain, func(leader *meta.Leader, request *admin.Request, done func(struct{}, error)) {
		leader.CancelDrain(request.Node, func(err error) { done(struct{}{}, err) })
	})
	handleAdmin(mux, s, admin.PathDecommission, func(leader *meta.Leader, request *admin.Request, done func(struct{}, error)) {
		leader.Decommission(request.Nodes, func(err error) { done(struct{}{}, err) })
	})
	handleAdmin(mux, s, admin.PathRecommission, func(leader *meta.Leader, request *admin.Request, done func(struct{}, error)) {
		leader.Recommission(request.Nodes, func(err error) { done(struct{}{}, err) })
	})
	handleAdmin(mux, s, admin.PathBootstrap, func(leader *meta.Leader, request *admin.Request, done func(admin.Bootstrap, error)) {
		if request.Cluster == nil {
			done(admin.Bootstrap{}, errMalformed)
		} else if err := request.Cluster.Validate(); err != nil {
			done(admin.Bootstrap{}, err)
		} else {
			leader.Bootstrap(request.Cluster, done)
		}
	})
	handleAdmin(mux, s, admin.PathSettings, func(leader *meta.Leader, _ *admin.Request, done func(admin.Settings, error)) {
		done(leader.GetSettings(), nil)
	})
	handleAdmin(mux, s, admin.PathSetSettings, func(leader *meta.Leader, request *admin.Request, done func(admin.Settings, error)) {
		leader.SetSettings(request.Assignments, done)
	})
	handleAdmin(mux, s, admin.PathFinalizeUpgrade, func(leader *meta.Leader, _ *admin.Request, done func(admin.Upgrade, error)) {
		leader.FinalizeUpgrade(done)
	})
	handleAdmin(mux, s, admin.PathSetRebuild, func(leader *meta.Leader, request *admin.Request, done func(admin.RebuildStatus, error)) {
		leader.SetRebuild(request.Rebuild, done)
	})
	handleAdmin(mux, s, admin.PathEstimateRebuild,
		func(leader *meta.Leader, request *admin.Request, done func(admin.RebuildEstimate, error)) {
			done(leader.EstimateRebuild(request.Nodes))
		})
	for path, isDryRun := range map[string]bool{admin.PathRebuildMeta: false, admin.PathPreviewMetaRebuild: true} {
		handleAdmin(mux, s, path, func(leader *meta.Leader, request *admin.Request, done func(admin.MetaRebuild, error)) {
			leader.RestoreMetadata(admin.MetaRebuildRequest{
				Gone: request.Nodes, Listed: request.ListedNodes, DryRun: isDryRun, WasHalted: request.WasHalted,
			}, done)
		})
	}
	// A web page must not be able to make the operator's browser send a command.
	return http.NewCrossOriginProtection().Handler(mux)
}

// checkLeader returns why leader, which is nil on a follower, cannot serve path now.
func checkLeader(leader *meta.Leader, path string, request *admin.Request) error {
	if leader == nil {
		return meta.ErrNotLeader
	}
	if path == admin.PathBootstrap {
		return nil
	}
	err := leader.CheckReady(request.Partition)
	isReport := path == admin.PathStatus || path == admin.PathPartitions || path == admin.PathDiagnose
	if isReport && !leader.IsViewCurrent() && !errors.Is(err, meta.ErrNodesUnheard) {
		return meta.ErrNotLeader
	}
	if err == nil && request.PartitionCount != 0 {
		return leader.CheckPartitionCount(request.PartitionCount)
	}
	worksAfterRollback := path == admin.PathStatus || path == admin.PathRebuildMeta || path == admin.PathPreviewMetaRebuild
	if worksAfterRollback && errors.Is(err, meta.ErrRolledBack) {
		return nil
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
			admin.WriteJSON(writer, http.StatusBadRequest, admin.Error{Message: "malformed request: " + err.Error()})
			return
		}
		var result Result
		finished := make(chan error, 1)
		s.loop.run(func() {
			leader := s.service.GetLeader()
			if err := checkLeader(leader, path, &request); err != nil {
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
				admin.WriteJSON(writer, http.StatusServiceUnavailable, admin.Error{
					Message: err.Error(), Leader: s.getOtherLeader(), AwaitsNodes: errors.Is(err, meta.ErrNodesUnheard),
				})
			case errors.Is(err, errMalformed):
				admin.WriteJSON(writer, http.StatusBadRequest, admin.Error{Message: err.Error()})
			default:
				admin.WriteJSON(writer, http.StatusConflict, admin.Error{Message: err.Error()})
			}
		}
	})
}

// decodeAdminRequest takes the operator from the certificate, if the cluster has credentials.
func decodeAdminRequest(writer http.ResponseWriter, httpRequest *http.Request) (request admin.Request, err error) {
	maxSize := int64(maxAdminRequestSize)
	if httpRequest.URL.Path == admin.PathRestore {
		maxSize = maxRestoreRequestSize
	}
	err = json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, maxSize)).Decode(&request)
	if httpRequest.TLS != nil {
		request.Operator = credentials.GetPeerIdentity(httpRequest.TLS).Name
	}
	return request, err
}
