package server

import (
	"net"
	"net/http"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// viewEncoder encodes what a process captured on its event loop for api.PathView.
type viewEncoder func() ([]byte, error)

// newViewHandler serves api.PathView. It sends the header first, so a caller can tell a busy process from a silent one.
func newViewHandler(loop eventRunner, captureView func(api.Request) viewEncoder) http.HandlerFunc {
	return func(writer http.ResponseWriter, httpRequest *http.Request) {
		request, err := decodeAdminRequest(writer, httpRequest)
		if err != nil {
			admin.WriteJSON(writer, http.StatusBadRequest, api.Error{Message: "malformed request: " + err.Error()})
			return
		}
		_ = http.NewResponseController(writer).Flush() // A failure means that the caller has gone.
		encodeView := func() ([]byte, error) { return nil, net.ErrClosed }
		loop.run(func() { encodeView = captureView(request) })
		encoded, err := encodeView()
		if err != nil {
			panic(http.ErrAbortHandler) // The caller sees an incomplete body.
		}
		_, _ = writer.Write(encoded)
	}
}

// captureView gives a command that lacks the cluster's version only that version, so that it refuses to report. It would take a view
// that it cannot decode for a node that is down.
func (s *nodeServer) captureView(request api.Request) viewEncoder {
	view := s.node.GetView(request.Partition)
	if held := view.Dump.Definition; held.HasVersion(max(request.MaxVersion, model.MinClusterVersion) + 1) {
		definition := &model.Definition{Revision: held.Revision, Version: held.Version, Origin: held.Origin}
		view = &wire.NodeView{HasLease: view.HasLease, Dump: wire.RecordDump{Address: view.Dump.Address, Definition: definition}}
	}
	return func() ([]byte, error) { return model.Append(nil, view), nil }
}

func (s *metaServer) captureView(request api.Request) viewEncoder {
	return s.service.CaptureView(request.Partition, s.member.ReplayLog)
}

func (s *metaServer) serveMemberReport(writer http.ResponseWriter, _ *http.Request) {
	admin.WriteJSON(writer, http.StatusOK, api.MemberReport{
		Leader: s.member.GetLeader(), LeaderlessSeconds: (s.Now() - time.Duration(s.leaderlessSince.Load())).Seconds(),
		Disk: string(s.member.GetDisk()), Software: api.Software(model.GetSoftware()),
	})
}

// observeMembers passes what the consensus layer knows of the group to the service and to serveMemberReport.
func (s *metaServer) observeMembers() {
	now := s.Now()
	if s.member.GetLeader() != "" || !s.member.IsLoaded() {
		s.leaderlessSince.Store(int64(now))
	}
	for _, member := range s.metas {
		contact := meta.MemberContact{HeardAt: now, CurrentAt: now}
		if peer := s.member.GetPeerContact(member.Name); member.Name != s.name {
			contact = meta.MemberContact{HeardAt: now - time.Since(peer.HeardAt), CurrentAt: now - time.Since(peer.CurrentAt)}
		}
		contact.IsBeingReplaced = s.member.IsBeingReplaced(member.Name)
		s.service.SetMemberContact(member.Name, contact)
	}
}
