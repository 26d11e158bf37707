// Package fault injects disk and network faults. One file system wrapper serves both real processes
// (Layer) and deterministic simulation (Disk).
//
// Every operation goes straight to the data directory, after the wrapper has appended a record to an
// undo log in the state directory. A power cut reads that log backwards and reverts each record that no
// sync made durable. Reverting an operation that never ran changes nothing, so a process may be killed
// at any instruction. The undo log is never synced, and holds the last 15 seconds of operations plus
// older ones that are still unsynced. Directories themselves are durable at once and never reverted.
//
// The wrapper's files behave as Linux's do (see pageCache), and vfs.NewFile adds the same recovery to
// them as to real ones.
//
// The state directory must be on the data directory's file system, because it holds hard links:
//
//	undo/NUMBER-START.segment  records from at most 5 s after START
//	undo/NUMBER-START.base     the unsynced records of all segments up to NUMBER
//	parked/SEQUENCE            the file that record SEQUENCE removed or replaced
//	unreadable/INODE-SECTOR    an empty file for each sector whose reads fail
//	stale/INODE-SECTOR         each clean page whose content differs from the device's
//	identity                   the undo format version, the boot ID and the marker's inode and ctime
//	conditions, capacity       JSON in mirrored files
//	generation                 a shared counter that announces changes to conditions, unreadable/ and stale/
//
// The marker is an empty file in a real process's data directory, hidden from its FS. Replacing the
// directory's content with a copy changes the marker, which invalidates the undo log.
//
// An undo record, with little-endian integers:
//
//	+--------------+-------------+----------+------------+--------------------+--------------+
//	| checksum (8) | version (1) | kind (1) | unused (2) | payload length (4) | sequence (8) |
//	+--------------+-------------+----------+------------+--------------------+--------------+
//	| time (8) | inode (8) | synced through (8) | old size (8) | offset (8) | length (8)     |
//	+----------+-----------+--------------------+--------------+------------+----------------+
//	| payload: a name, or old content                                                        |
//	+----------------------------------------------------------------------------------------+
//
// The checksum is XXH3 of the rest of the record.
package fault
