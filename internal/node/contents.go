package node

import (
	"fmt"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// reportContents tells a bootstrap what the data directory holds.
func (n *Node) reportContents(id uint64) {
	n.listQuarantine("", func(quarantined wire.TaskReply, err error) {
		var contents []string
		if identity := &n.identity.stored; identity.Generation != 0 || identity.Definition != nil {
			contents = append(contents, "an identity that has registered before")
		}
		if len(n.replicas) > 0 {
			contents = append(contents, fmt.Sprintf("log records of %d partitions", len(n.replicas)))
		}
		if size := n.store.GetCompleteBytes(); size > 0 {
			contents = append(contents, fmt.Sprintf("%d bytes of tables", size))
		}
		if len(quarantined.Items) > 0 || err != nil {
			contents = append(contents, "a quarantine")
		}
		n.driver.SendMeta(&wire.TaskReply{ID: id, Done: true, Contents: strings.Join(contents, ", ")})
	})
}
