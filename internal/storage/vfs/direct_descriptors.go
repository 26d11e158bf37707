package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// maxIdleDirectDescriptorCount bounds the descriptors with O_DIRECT that the process keeps between calls. Opening one costs a
// third as much CPU time as a read of 512 KiB.
const maxIdleDirectDescriptorCount = 16

// directDescriptor is a second descriptor of a file's inode, because O_DIRECT on the first would apply to concurrent calls too.
type directDescriptor struct {
	file               *os.File
	accessMode, number int
}

// idleDescriptors holds the direct descriptors that no call uses, the most recently used one last. Each is of an open file.
var idleDescriptors struct {
	sync.Mutex
	list []directDescriptor
}

// takeIdleDescriptor removes the first of idleDescriptors that matches.
func takeIdleDescriptor(matches func(directDescriptor) bool) (taken directDescriptor, isFound bool) {
	idleDescriptors.Lock()
	defer idleDescriptors.Unlock()
	index := slices.IndexFunc(idleDescriptors.list, matches)
	if index >= 0 {
		taken = idleDescriptors.list[index]
		idleDescriptors.list = slices.Delete(idleDescriptors.list, index, index+1)
	}
	return taken, index >= 0
}

// useDirectDescriptor calls action with a direct descriptor that no other call uses.
func (f osFile) useDirectDescriptor(operation string, accessMode int, action func(descriptor int) error) error {
	return f.useDescriptor(operation+" with O_DIRECT", func(descriptor int) (err error) {
		direct, isIdle := takeIdleDescriptor(func(idle directDescriptor) bool { return idle.file == f.File && idle.accessMode == accessMode })
		if !isIdle {
			direct = directDescriptor{file: f.File, accessMode: accessMode}
			direct.number, err = unix.Open(fmt.Sprint("/proc/self/fd/", descriptor), accessMode|unix.O_DIRECT|unix.O_CLOEXEC, 0)
		}
		if errors.Is(err, unix.ENOENT) {
			return errors.New("/proc is not mounted") // ENOENT would read as a deleted data file.
		}
		if err != nil {
			return err
		}
		defer direct.release()
		return classifyDirectError(action(direct.number))
	})
}

// release makes d idle, and closes the least recently used descriptor if there are too many. It closes d instead if its file is closed.
func (d directDescriptor) release() {
	idleDescriptors.Lock()
	isKept := !errors.Is(osFile{d.file}.useDescriptor("check", func(int) error { return nil }), fs.ErrClosed)
	if isKept {
		idleDescriptors.list = append(idleDescriptors.list, d)
		if isKept = len(idleDescriptors.list) <= maxIdleDirectDescriptorCount; !isKept {
			d = idleDescriptors.list[0]
			idleDescriptors.list = slices.Delete(idleDescriptors.list, 0, 1)
		}
	}
	idleDescriptors.Unlock()
	if !isKept {
		_ = unix.Close(d.number) // Its writes have ended, and reported their errors.
	}
}

// Close also closes the file's direct descriptors, which would keep the space of a deleted file in use.
func (f osFile) Close() error {
	err := f.File.Close()
	for {
		direct, isFound := takeIdleDescriptor(func(idle directDescriptor) bool { return idle.file == f.File })
		if !isFound {
			return err
		}
		_ = unix.Close(direct.number)
	}
}
