// Package proto defines the identifiers, records and messages that Salvor's processes exchange and store.
//
// Every struct is encoded as a MessagePack array in field order. Stored formats depend on that order:
// append new fields at the end of a struct, and never reorder or remove one.
package proto

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false
