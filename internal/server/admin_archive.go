package server

import (
	"net/http"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
)

// maxRestoreRequestSize has room for a record of each partition.
const maxRestoreRequestSize = 256 << 20

func (s *metaServer) addArchiveHandlers(mux *http.ServeMux) {
	handleAdmin(mux, s, api.PathArchive, func(leader *meta.Leader, _ *api.Request, done func(api.Archive, error)) {
		done(leader.GetArchive())
	})
	handleAdmin(mux, s, api.PathSyncArchive, func(leader *meta.Leader, request *api.Request, done func(api.TaskState, error)) {
		leader.PollArchiveSync(request.TaskID, done)
	})
	handleAdmin(mux, s, api.PathRestore, func(leader *meta.Leader, request *api.Request, done func(struct{}, error)) {
		if request.Restore == nil {
			done(struct{}{}, errMalformed)
			return
		}
		leader.RestoreArchive(request.Restore, func(err error) {
			request.Restore.Partitions = nil // The audit log omits them.
			done(struct{}{}, err)
		})
	})
}
