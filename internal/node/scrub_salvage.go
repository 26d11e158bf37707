package node

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/scrub"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// scrubSalvageTimeout bounds the time for which a node's scrub waits while no donor supplies data for a lost block.
const scrubSalvageTimeout = 10 * time.Second

// trackSalvages makes the finished scrub task count each lost block of pass as repaired once it is replaced. The leader polls
// every node until all are done at once, so a primary that is still salvaging gives its backups the time to recount.
func (n *Node) trackSalvages(finished *task, pass *scrub.Pass) {
	counts := finished.reply.Scrub
	var deadline time.Duration
	finished.poll = func() {
		var replacedCount int64
		isReplacing, hasDonatedData := false, false
		for _, r := range n.replicas {
			if r.GetRole() != model.RoleNone {
				replacedCount += pass.CountReplacedBlocks(r.GetPartition())
				isReplacing = isReplacing || r.IsReplacingLostBlocks()
				hasDonatedData = hasDonatedData || r.HasDataForLostBlocks()
			}
		}
		if isReplacing && deadline == 0 || hasDonatedData && n.HasSpace() {
			deadline = n.driver.Now() + scrubSalvageTimeout
		}
		finished.reply.Scrub = counts.AddCounts(wire.ScrubCounts{Repaired: replacedCount, Unrepairable: -replacedCount})
		finished.reply.Done = !isReplacing || n.driver.Now() >= deadline
	}
	finished.poll()
}
