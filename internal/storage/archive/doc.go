// Package archive reads and writes the objects of a cluster's continuous archive. docs/design/formats/archive.md describes them.
//
// Every object is immutable, and holds only committed entries or checkpoints. An object other than a table starts with an
// envelope. Integers are little-endian, and the digest is XXH3 of the rest of the envelope.
//
//	+-------------+------------+-------------+--------------------+
//	| digest (16) | "SVAR" (4) | version (4) | MessagePack value  |
//	+-------------+------------+-------------+--------------------+
//
// Calls block on the Store, and are safe on several goroutines.
package archive

//go:generate go tool msgp -file header.go -o header_gen.go -io=false -tests=false
