package replica

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// damageTickPeriod is the number of ticks between two calls of tickDamage while no table of the node has a lost block. Each
// call costs several cache misses, which a node with hundreds of replicas would otherwise spend most of its idle time on.
const damageTickPeriod = 10

// damageState carries the knowledge of lost blocks across a restart, so that the metadata service keeps the
// partition's former copies.
type damageState struct {
	// files lists the checkpoint's files that have a lost block. It is part of the stored state.
	files []model.FileID
	// isStale is set while files is an earlier run's, and this run has not finished reading them.
	isStale, isScrubbing bool
}

func (r *Replica) countLostBlocks() int {
	return r.env.Tables.CountLostBlocks(r.partition, r.log.manifest)
}

func (r *Replica) hasLostBlocks() bool {
	return len(r.tables.damage.files) > 0 || r.countLostBlocks() > 0
}

// HasUnreadFiles reports whether the evidence may lack a lost block, because this run has yet to read a file that had one.
func (r *Replica) HasUnreadFiles() bool { return r.tables.damage.isStale }

// updateDamagedFiles reports whether the list has changed.
func (r *Replica) updateDamagedFiles() bool {
	damage := &r.tables.damage
	if !r.hasLostBlocks() {
		return false
	}
	var files []model.FileID
	for _, file := range r.log.manifest.Files {
		isLost := r.env.Tables.FindLostFile(r.partition, &file) != nil
		if isLost || damage.isStale && slices.Contains(damage.files, file.ID) {
			files = append(files, file.ID)
		}
	}
	changed := !slices.Equal(files, damage.files)
	damage.files = files
	return changed
}

func (r *Replica) saveDamagedFiles() {
	if r.updateDamagedFiles() {
		r.saveState()
	}
}

// tickDamage repairs changed files, reads those that an earlier run listed, stores a changed list, and releases
// replaced data.
func (r *Replica) tickDamage() {
	if r.grant.Role.IsMember() || r.grant.Role == model.RoleReader {
		r.env.Tables.RepairChangedFiles(r.partition, r.log.manifest)
	}
	damage := &r.tables.damage
	if damage.isStale && !damage.isScrubbing {
		damage.isScrubbing = true
		r.env.Tables.Scrub(func(model.PartitionID) *model.Manifest {
			return &model.Manifest{Files: slices.DeleteFunc(slices.Clone(r.log.manifest.Files), func(file model.TableFile) bool {
				return !slices.Contains(damage.files, file.ID)
			})}
		}, []model.PartitionID{r.partition}, false, func() {
			damage.isStale = false
			if r.grant.Role != model.RoleNone {
				r.applyInstalls()
			}
		})
	}
	r.saveDamagedFiles()
	r.maybeCheckReplacement()
	r.releaseDisplacedItems()
}
