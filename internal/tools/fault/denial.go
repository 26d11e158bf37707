package fault

import (
	"fmt"
	"io/fs"
	"path"
	"slices"
	"syscall"
)

// Denial makes operations fail for a reason other than a bad sector. The zero value denies nothing.
type Denial struct {
	// Paths are files and directories, relative to the data directory, that behave as with mode 0 for a user
	// other than root: opening one, or using any name below one, fails with EACCES. Open files keep working,
	// except for ReadDeviceAt.
	Paths []string
	// CorruptInodes are files and directories whose lookup fails with EUCLEAN. A listing still shows them.
	CorruptInodes []string
	// Descriptors fails every operation that needs a new file descriptor with EMFILE.
	Descriptors bool
	// Space fails every creation and write with ENOSPC, overwrites included, as on a full disk whose blocks are shared.
	Space bool
}

// Validate returns an error if a path is outside the data directory.
func (d Denial) Validate() error {
	for _, name := range slices.Concat(d.Paths, d.CorruptInodes) {
		if name == "" || !fs.ValidPath(path.Clean(name)) {
			return fmt.Errorf("path %q is not relative to the data directory, as \"tables\" or \".\" is", name)
		}
	}
	return nil
}

func (d Denial) checkOperation(kind operation, name string) error {
	if d.Descriptors && kind.needsDescriptor() {
		return syscall.EMFILE
	}
	if d.Space && (kind.isWrite() || kind == operationCreate) {
		return syscall.ENOSPC
	}
	if kind.resolvesName() && slices.ContainsFunc(d.CorruptInodes, func(corrupt string) bool {
		return path.Clean(name) == path.Clean(corrupt) || isUnder(name, path.Clean(corrupt))
	}) {
		return syscall.EUCLEAN
	}
	if slices.ContainsFunc(d.Paths, func(denied string) bool {
		denied = path.Clean(denied)
		return kind.needsDescriptor() && path.Clean(name) == denied || kind.resolvesName() && isUnder(name, denied)
	}) {
		return syscall.EACCES
	}
	return nil
}
