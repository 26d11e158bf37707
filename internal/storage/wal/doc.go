// Package wal is a node's shared, preallocated, group-committed log. It reads no clock, and
// starts goroutines only to read ahead in ScanLog: the caller runs the blocking calls (Sync, Preallocate, Reclaim and Verification.Advance).
//
// The log is one side file and a sequence of segments, in the directory "log" (see fileName), and the
// catalog that lists them. Side files and segments have the same layout. Frames are allocated from the start, and the copies of their
// header tables from the end:
//
//	+---------+---------+-----+----------------------+-----+--------+--------+
//	| frame 1 | frame 2 | ... | at least 4 sectors   | ... | copy 2 | copy 1 |
//	+---------+---------+-----+----------------------+-----+--------+--------+
//
// A frame is one group commit: a header table, then the concatenated payloads. Each frame and each
// copy starts a new sector. A frame and its copy are synced together.
// The table has one entry per record (all integers are little-endian):
//
//	0     8               12               16
//	+-----+---------------+----------------+--------+
//	| LSN | header length | payload length | header |    payload length 0xFFFFFFFF: Damaged
//	+-----+---------------+----------------+--------+
//
// Every sector has a checksum, its own address and the description of its frame, so no sector
// depends on another and a file needs no header:
//
//	 0  u64  XXH3-64 of bytes 8 to 4095
//	 8  u8   format version
//	 9  u24  ID of the log (0 in version 1)
//	12  u32  index of this sector
//	16  u64  file number
//	24  u64  prepared LSN when this sector was written
//	32  u64  frame: first ordinal (segment: LSN; side file: record number, from 1)
//	40  u32  frame: record count
//	44  u32  frame: index of its first sector
//	48  u32  frame: index of the first sector of its copy
//	52  u32  frame: table length
//	56  u32  frame: total payload length
//	60       4,036 bytes of the frame or the copy, padded with zeros
//
// In version 3 the last 8 bytes of each 512 are a stamp: the file number's low 4 bytes, and a hash of them and the block's address.
// The 64 bytes that the stamps replace are at offset 60, and 3,972 bytes of the frame or the copy follow them.
//
// A new file is filled with blanks. A blank has the checksum, version 2, the index, at offset 24 the number
// that the file had then, and the stamps of file number 0. All its other bytes are zeros.
//
// The catalog is a mirrored file (see package vfs) of unsigned varints. The listed files come first, and
// then those that await removal or reuse:
//
//	version | ID | last file number | prepared LSN | accepted LSN | listed file count | file ...
//	file:  number | sector count | cut (segment: 0) | record count (segment: sectors of prepared frames)
//
// The recovery decision table is classifyFrame.
package wal
