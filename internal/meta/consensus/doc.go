// Package consensus replicates a state machine over a configured group of members, on hashicorp/raft.
//
// The library decides elections and commitment. This package supplies its stores on a vfs.FS, filters
// its RPCs, and keeps a member that has lost durable state from voting as if it had not (join.go).
//
// The file raft/state is a mirrored JSON value (memberState). The files raft/log and raft/snapshot are
// frame files. Integers are little-endian, and every item starts on a sector boundary:
//
//	+--------+--------+---------+---------+---------+---------+--
//	| header | header | frame 1 | frame 1 | frame 2 | frame 2 | ...
//	+--------+--------+---------+---------+---------+---------+--
//
//	header  | checksum | version | salt | base term | base index | frame count | last term | last index | disk |
//	frame   | checksum | sequence | last term | last index | length | payload checksum | payload ... |
//
// Every field except the payload has 8 bytes. Version 1 has no disk field.
// Checksums are XXH3, seeded with the item's offset and
// with the file name (header) or the salt (frame). A snapshot's payloads are consecutive chunks of the
// state. A log's payload is one append batch, which replaces any entries from its first index on:
//
//	entry   | term (8) | index (8) | type (1) | data length (4) | extensions length (4) | data | extensions |
//
// One sync covers both copies of a frame. After it, one header is rewritten with the new frame count.
// A frame with no valid copy is damage if a header or a later frame follows it in sequence, and
// otherwise a torn write that was never acknowledged, unless a header is invalid too.
package consensus
