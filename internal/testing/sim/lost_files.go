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

// replaceLogFiles renames an identical copy over each file of the log that it can copy, as rsync does.
func (s *schedule) replaceLogFiles(target *Node) {
	s.countFault("log files replaced by copies", target.Address())
	fileSystem := target.Disk.FS()
	names, _ := fileSystem.List("log")
	for _, name := range names {
		if content, err := vfs.ReadFile(fileSystem, "log/"+name); err == nil {
			_ = vfs.WriteAtomic(fileSystem, "log/"+name, content)
		}
	}
}
