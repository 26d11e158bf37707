// Package wire defines the messages that Salvor's processes exchange, and their codecs.
//
// The encoding rules of package model apply: append new fields at the end of a struct, and keep them zero until the
// cluster version permits them.
package wire

//go:generate go run ../../scripts/codecgen
