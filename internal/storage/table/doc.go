// Package table stores the immutable sorted tables of all of a node's partitions. Its calls block, and
// are safe for concurrent use.
//
// A table is one Pebble sstable and a filter, the payload, cut into blocks of TableFile.BlockSize bytes and
// followed by a Merkle tree of their digests. The last block of each region is padded with zeros.
//
//	0                    DataSize         PayloadSize                                    Size
//	+--------------------+----------------+------------+-----+-----------+---------------+
//	| sstable data       | index, footer, | leaf pages | ... | root page | mirror        |
//	|                    | filter         |            |     |           |               |
//	+--------------------+----------------+------------+-----+-----------+---------------+
//	                    |<--------------- stored again in the mirror --->|
//
// A page is a block that lists the 16-byte digests of consecutive blocks of the level below. The digest
// of the root page is TableFile.Digest. A payload of one block is its own root, and has no mirror. A
// block's digest is the XXH3-128 of these little-endian fields:
//
//	+--------------------+--------+-----------+--------+----------+------+-------------+
//	| XXH3-128 of block  | 1      | partition | ballot | sequence | part | block index |
//	| 16                 | 8      | 8         | 8      | 8        | 8    | 8           |
//	+--------------------+--------+-----------+--------+----------+------+-------------+
//
// A mirrored block has one index and two offsets. It is bad only when both are.
//
// An entry of the sstable's index may have one block property: the little-endian XXH3 of each block that ends after the
// start of the previous entry's data, and not after the start of its own.
//
// In format 2 the filter follows the sstable, from a multiple of 512 bytes on. A segment's checksum is the XXH3 of
// the XXH3 of its bits, TableFile.FilterSeed and its index.
//
//	SSTableSize                                                              PayloadSize
//	+---------+------------+--------------+-----+-----------------+----------------+
//	| padding | bits (504) | checksum (8) | ... | SSTableSize (8) | "salvor2\n" (8) |
//	+---------+------------+--------------+-----+-----------------+----------------+
//
// A record's header is the sstable's sequence number, which is its decree, and its kind: SET, DEL, or SETWITHDEL for a
// value that starts with an expiry of 8 bytes. A record that is no string has the kind MERGE, and its value starts with its
// model.ValueType and with its expiry as a uvarint. So has any record with model.Annotations, which follow the expiry. A delete
// then has model.TypeNone.
package table
