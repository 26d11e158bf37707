// Package table stores the immutable sorted tables of all of a node's partitions. Its calls block, and
// are safe for concurrent use.
//
// A table is one Pebble sstable, the payload, cut into blocks of TableFile.BlockSize bytes and followed
// by a Merkle tree of their digests. The last block of each region is padded with zeros.
//
//	0                    DataSize         PayloadSize                                    Size
//	+--------------------+----------------+------------+-----+-----------+---------------+
//	| sstable data       | filter, index, | leaf pages | ... | root page | mirror        |
//	|                    | footer         |            |     |           |               |
//	+--------------------+----------------+------------+-----+-----------+---------------+
//	                    |<--------------- stored again in the mirror --->|
//
// A page is a block that lists the 16-byte digests of consecutive blocks of the level below. The digest
// of the root page is TableFile.Digest. A payload of one block is its own root, and has no mirror. A
// block's digest is the XXH3-128 of these little-endian fields:
//
//	+--------------------+--------+-----------+--------+----------+------+-------------+
//	| XXH3-128 of block  | format | partition | ballot | sequence | part | block index |
//	| 16                 | 8      | 8         | 8      | 8        | 8    | 8           |
//	+--------------------+--------+-----------+--------+----------+------+-------------+
//
// A mirrored block has one index and two offsets. It is bad only when both are.
package table
