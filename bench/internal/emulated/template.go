// Package emulated gives a node terabytes of generated tables on a small disk.
//
// Every partition has the records of one Template, which is real. A table of the template is a sparse file in the node's directory,
// so names, descriptors and directory syncs are real too. Its reads go to the template with O_DIRECT, and get the digest tree of their
// partition. Its writes go to a circular scratch file, and a bitmap notes them. All other files are untouched.
//
// It cannot show that a copy is durable, allocation on a full file system, a merge of large runs, or damage. A partial table
// is empty after a restart.
package emulated

import (
	"log"
	"math"
	"os"
	"path/filepath"
	"unsafe"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/bench/internal/generated"
	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const (
	// descriptorsFile is written last. hashesFile holds the hash of each payload block of each table, in the machine's byte order.
	descriptorsFile, hashesFile = "descriptors.gob", "hashes"
	hashSize                    = int(unsafe.Sizeof(xxh3.Uint128{}))
	// cachedTreeCount exceeds the tables that a node copies at once. A tree has up to 512 KiB, and takes 1 ms to build.
	cachedTreeCount = 128
)

// Template is the tables of partition 0.
type Template struct {
	descriptors []model.TableFile
	tables      map[model.FileID]*templateTable
	trees       *lru.Cache[table.FileKey, []byte]
}

type templateTable struct {
	descriptor model.TableFile
	file       vfs.KernelFile
	hashes     []xxh3.Uint128
}

// GenerateTemplate writes a partition of about size bytes to directory, unless that has one. The content depends only on size.
// It is one run, because the output of a merge is real: newer runs would be merged, and fill the real disk within minutes.
func GenerateTemplate(directory string, size int64) {
	if _, err := os.Stat(filepath.Join(directory, descriptorsFile)); err == nil {
		return
	}
	runs, keyCount := generated.PlanMergedRun(float64(size))
	if keyCount < 1 || keyCount > math.MaxUint32 {
		log.Fatalf("a partition of %d bytes has %.0f keys, expected 1 to %d", size, keyCount, uint32(math.MaxUint32))
	}
	indexes := make([]uint32, int(keyCount))
	for index := range indexes {
		indexes[index] = uint32(index)
	}
	dataset := generated.Dataset{KeyCount: uint32(keyCount), Runs: runs}
	descriptors := dataset.WriteTables(directory, [][]uint32{indexes})[0]
	var hashes []xxh3.Uint128
	for _, descriptor := range descriptors {
		content := must.Get(os.ReadFile(generated.GetTablePath(directory, 0, &descriptor)))
		hashes = append(hashes, generated.HashBlocks(content[:generated.GetPayloadEnd(&descriptor)], descriptor.BlockSize)...)
	}
	must.Succeed(os.WriteFile(filepath.Join(directory, hashesFile), unsafe.Slice((*byte)(unsafe.Pointer(&hashes[0])), len(hashes)*hashSize), 0o600))
	unix.Sync()
	generated.SaveFile(directory, descriptorsFile, descriptors)
}

// OpenTemplate maps the hashes, so that they do not count in the Go heap of the node. The template stays open until the process exits.
func OpenTemplate(directory string) *Template {
	template := &Template{
		descriptors: generated.LoadFile[[]model.TableFile](directory, descriptorsFile),
		tables:      map[model.FileID]*templateTable{},
		trees:       must.Get(lru.New[table.FileKey, []byte](cachedTreeCount)),
	}
	file := must.Get(os.Open(filepath.Join(directory, hashesFile)))
	defer file.Close()
	mapping := must.Get(unix.Mmap(int(file.Fd()), 0, int(must.Get(file.Stat()).Size()), unix.PROT_READ, unix.MAP_SHARED))
	hashes := unsafe.Slice((*xxh3.Uint128)(unsafe.Pointer(&mapping[0])), len(mapping)/hashSize)
	for _, descriptor := range template.descriptors {
		blockCount := generated.GetPayloadEnd(&descriptor) / descriptor.BlockSize
		template.tables[descriptor.ID] = &templateTable{descriptor, OpenKernelFile(generated.GetTablePath(directory, 0, &descriptor)), hashes[:blockCount]}
		hashes = hashes[blockCount:]
	}
	return template
}

// OpenKernelFile opens an existing file with the node's own I/O code.
func OpenKernelFile(path string) vfs.KernelFile {
	return must.Get(must.Get(vfs.NewOS(filepath.Dir(path))).Open(filepath.Base(path))).(vfs.SectorFile).KernelFile
}

// ListTables returns the tables of partition, in the order of a manifest.
func (t *Template) ListTables(partition model.PartitionID) []model.TableFile {
	var files []model.TableFile
	for _, file := range t.descriptors {
		_, file.Digest = generated.BuildDigestTree(int(partition), &file, t.tables[file.ID].hashes)
		files = append(files, file)
	}
	return files
}

// readDirectAt reads whole sectors of the table that key names.
func (t *Template) readDirectAt(key table.FileKey, sectors []byte, offset int64) (int, error) {
	source := t.tables[key.ID]
	count, err := source.file.ReadDirectAt(sectors, offset)
	payloadEnd := generated.GetPayloadEnd(&source.descriptor)
	if offset+int64(count) <= payloadEnd {
		return count, err
	}
	tree, isCached := t.trees.Get(key)
	if !isCached {
		tree, _ = generated.BuildDigestTree(int(key.Partition), &source.descriptor, source.hashes)
		t.trees.Add(key, tree)
	}
	for _, treeOffset := range [...]int64{payloadEnd, key.Size - int64(len(tree))} { // The second is the mirror.
		start, end := max(offset, treeOffset), min(offset+int64(count), treeOffset+int64(len(tree)))
		if start < end {
			copy(sectors[start-offset:], tree[start-treeOffset:end-treeOffset])
		}
	}
	return count, err
}

// InstallEmulatedTable creates the sparse file of a table in a node's data directory.
func InstallEmulatedTable(directory string, partition int, file *model.TableFile) error {
	path := generated.GetTablePath(directory, partition, file)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	return os.Truncate(path, file.Size)
}

// InstallRealTable writes the whole content of a table to a node's data directory.
func (t *Template) InstallRealTable(directory string, partition int, file *model.TableFile) error {
	content := vfs.NewAlignedBuffer(int(file.Size))
	if _, err := t.readDirectAt(table.GetKey(model.PartitionID(partition), file), content, 0); err != nil {
		return err
	}
	path := generated.GetTablePath(directory, partition, file)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	target := OpenKernelFile(path)
	defer target.Close()
	return target.WriteDirectAt(content, 0)
}
