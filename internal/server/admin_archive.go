package server

import (
	"net/http"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

// maxRestoreRequestSize has room for a record of each partition.
const maxRestoreRequestSize = 256 << 20

func (s *metaServer) addArchiveHandlers(mux *http.ServeMux) {
	handleAdmin(mux, s, admin.PathArchive, func(leader *meta.Leader, _ *admin.Request, done func(admin.Archive, error)) {
		done(leader.GetArchive())
	})
	handleAdmin(mux, s, admin.PathSyncArchive, func(leader *meta.Leader, request *admin.Request, done func(admin.TaskState, error)) {
		leader.PollArchiveSync(request.TaskID, done)
	})
	handleAdmin(mux, s, admin.PathRestore, func(leader *meta.Leader, request *admin.Request, done func(struct{}, error)) {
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
