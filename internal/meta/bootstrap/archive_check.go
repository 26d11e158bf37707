package bootstrap

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Invariant: no empty partition serves in place of an archived one, unless the operator has asked for that.

// archiveSurvey collects whether the store of the cluster file has an archive of an earlier bootstrap. The zero value asks nothing.
type archiveSurvey struct {
	id  uint64
	url model.ArchiveURL
	// replies is indexed by the node's name.
	replies map[string]*wire.TaskReply
}

func (b *Bootstrapper) newArchiveSurvey(file *config.Cluster, options api.BootstrapOptions) archiveSurvey {
	if file.Settings.Archive == "" || options.IgnoresArchive || options.AwaitsRestore {
		return archiveSurvey{}
	}
	return archiveSurvey{id: b.operations.NewReplyID(), url: file.Settings.Archive, replies: map[string]*wire.TaskReply{}}
}

// findReadFailure returns "" once the replies describe the store. Any node's listing of S3 does. A directory needs that of every
// node of file, since a node without the mount lists its own disk.
func (s *archiveSurvey) findReadFailure(file *config.Cluster) (failure string) {
	for _, node := range file.Nodes {
		switch reply := s.replies[node.Name]; {
		case reply == nil:
			failure = cmp.Or(failure, fmt.Sprintf("%s has had no answer from it within %v", node.Name, bootstrapTimeout))
		case reply.Error != "":
			failure = node.Name + ": " + reply.Error
		case !s.url.IsDirectory():
			return ""
		}
	}
	return failure
}

func (s *archiveSurvey) isComplete(file *config.Cluster) bool {
	return s.url == "" || len(s.replies) >= len(file.Nodes) || s.findReadFailure(file) == ""
}

// checkAbsent returns an error unless the store is known to have no archive of the cluster ID.
func (s *archiveSurvey) checkAbsent(file *config.Cluster) error {
	if s.url == "" {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(s.replies)) {
		if found := s.replies[name].Contents; found != "" {
			return fmt.Errorf("the cluster is not new, so nothing was stored: %s has its archive %s. Check that the data directories are mounted. "+
				"If the disks are lost, run `salvor restore --archive '%[1]s'`. To start empty, pass --ignore-archive", s.url, found)
		}
	}
	if failure := s.findReadFailure(file); failure != "" {
		return fmt.Errorf("nothing was stored, because it is unknown whether %s has an archive of this cluster, which would need `salvor restore`: %s. "+
			"Repair the nodes' access to the store, or pass --ignore-archive", s.url, failure)
	}
	return nil
}

// checkPendingRestore keeps `salvor bootstrap` from reporting partitions that will not open.
func (b *Bootstrapper) checkPendingRestore(options api.BootstrapOptions) error {
	if b.GetDefinition().AwaitsRestore && !options.AwaitsRestore {
		return api.ErrRestorePending
	}
	return nil
}
