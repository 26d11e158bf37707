// Package holder stores a node's part of the metadata log: the entries and snapshots that the leader has sent it.
//
// The directory holds a mirrored catalog and segment files. A segment is a sequence of frames, and each frame is one
// synced batch: its data sectors, and then one sector with their XOR, so it survives any one bad sector. Integers are
// little-endian.
//
//	frame   | sector 1 | ... | sector N | parity sector |
//	sector  | checksum (8) | first sector of the frame (4) | payload length (4) | payload checksum (8) | data |
//
// Checksums are XXH3. That of a sector is seeded with its index and the segment's salt, so a file is reused without being
// erased. Unused files are the space that the log has reserved.
//
// Invariant: the node supplies all that it has acknowledged, or lists a later confirmed revision, or lists a loss.
package holder

//go:generate go tool msgp -file stored.go -o stored_gen.go -io=false -tests=false -unexported
//go:generate gofmt -w -r "msgp.Skip(a) -> model.SkipZeroField(a)" stored_gen.go
