package sim

import (
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// acceptLostFiles kills the process, and lets its next start go on without what it cannot read.
func (n *Node) acceptLostFiles() {
	n.Kill()
	_ = vfs.WriteAtomic(n.Disk.FS(), node.AcceptFile, nil) // After an injected error, the caller finds the node as before.
}
