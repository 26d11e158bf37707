// Package model defines the identifiers and records that Salvor's processes exchange and store.
//
// Every struct is encoded as a MessagePack array in field order. Stored formats depend on that order:
// append new fields at the end of a struct, and never reorder or remove one. A decoder refuses a field that it
// does not know unless that is zero, so a new field stays zero until the ClusterVersion permits it.
package model

//go:generate go run ../../scripts/codecgen
