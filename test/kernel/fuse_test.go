package kernel

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

// Names in a device's directory, through which the test and the FUSE server communicate.
const (
	imageName = "image"
	// badSectorsName has one byte for each sector of the image. Reads fail while it is not zero, and a write clears it.
	badSectorsName = "bad-sectors"
	// writeFaultName holds a writeFault in JSON, if there is one. failedWriteName appears when it has failed a write.
	writeFaultName, failedWriteName = "write-fault", "failed-write"
	mountPointName                  = "fuse"
)

// writeFault fails the writes that contain Content. That selects file data, wherever the file system puts it.
type writeFault struct {
	Content []byte
	Errno   syscall.Errno
}

// imageNode is the FUSE file under a loop device.
type imageNode struct {
	fs.Inode
	directory         string
	image, badSectors *os.File
}

// serveImage serves the image of a device's directory on the FUSE connection in descriptor 3. It prints a line once it
// is ready, and returns when standard input ends.
func serveImage(directory string) error {
	image, imageErr := os.OpenFile(filepath.Join(directory, imageName), os.O_RDWR, 0)
	badSectors, badSectorsErr := os.OpenFile(filepath.Join(directory, badSectorsName), os.O_RDWR, 0)
	if err := errors.Join(imageErr, badSectorsErr); err != nil {
		return err
	}
	root, node := &fs.Inode{}, &imageNode{directory: directory, image: image, badSectors: badSectors}
	_, err := fs.Mount("/dev/fd/3", root, &fs.Options{
		MountOptions: fuse.MountOptions{MaxWrite: 1 << 20, DisableSplice: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild(imageName, root.NewPersistentInode(ctx, node, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		return err
	}
	fmt.Println("mounted")
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

func (n *imageNode) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, imageSize
	return fs.OK
}

// Open disables the image's own page cache, so that each request of the loop device arrives.
func (n *imageNode) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, fs.OK
}

// newSectorFlags returns a zero for each sector that length bytes at offset touch, and the first one's index.
func newSectorFlags(offset int64, length int) (flags []byte, firstIndex int64) {
	firstIndex = offset / vfs.SectorSize
	return make([]byte, (offset+int64(length)+vfs.SectorSize-1)/vfs.SectorSize-firstIndex), firstIndex
}

func (n *imageNode) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	flags, firstIndex := newSectorFlags(offset, len(buffer))
	if _, err := n.badSectors.ReadAt(flags, firstIndex); err != nil || slices.Contains(flags, 1) {
		return nil, syscall.EIO
	}
	count, err := n.image.ReadAt(buffer, offset)
	return fuse.ReadResultData(buffer[:count]), fs.ToErrno(err)
}

func (n *imageNode) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	var fault writeFault
	encoded, err := os.ReadFile(filepath.Join(n.directory, writeFaultName))
	if err == nil && json.Unmarshal(encoded, &fault) == nil && bytes.Contains(wal.RemoveStamps(bytes.Clone(data)), fault.Content) {
		if err := os.WriteFile(filepath.Join(n.directory, failedWriteName), nil, 0o600); err != nil {
			return 0, fs.ToErrno(err)
		}
		return 0, fault.Errno
	}
	count, err := n.image.WriteAt(data, offset)
	if err == nil {
		_, err = n.badSectors.WriteAt(newSectorFlags(offset, len(data)))
	}
	return uint32(count), fs.ToErrno(err)
}

// Fsync has nothing to do, because no test cuts this machine's power.
func (n *imageNode) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return fs.OK }
