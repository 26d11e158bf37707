package replica

import (
	"github.com/pinecrest-freight/salvor/internal/model"
)

// damageTickPeriod is the number of ticks between two calls of tickDamage while no table of the node has a lost block. Each
// call costs several cache misses, which a node with hundreds of replicas would otherwise spend most of its idle time on.
const damageTickPeriod = 10

func (r *Replica) countLostBlocks() int {
	return r.env.Tables.CountLostBlocks(r.partition, r.log.manifest)
}

// HasUnreadFiles reports whether the evidence may lack a lost block, because this run has yet to read a file that had one.
func (r *Replica) HasUnreadFiles() bool { return r.damage.HasUnreadFiles() }

func (r *Replica) saveDamagedFiles() {
	if r.damage.UpdateDamagedFiles() {
		r.saveState()
	}
}

// tickDamage repairs changed files, reads those that an earlier run listed, stores a changed list, and releases
// replaced data.
func (r *Replica) tickDamage() {
	if r.grant.Role.IsMember() || r.grant.Role == model.RoleReader {
		r.env.Tables.RepairChangedFiles(r.partition, r.log.manifest)
	}
	if r.HasUnreadFiles() {
		r.damage.MaybeStartScrub(func() {
			if r.grant.Role != model.RoleNone {
				r.installer.ApplyInstalls()
			}
		})
	}
	r.saveDamagedFiles()
	r.maybeCheckReplacement()
	r.releaseDisplacedItems()
}
