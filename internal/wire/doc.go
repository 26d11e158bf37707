// Package wire defines the messages that Salvor's processes exchange, and their codecs.
//
// The encoding rules of package model apply: append new fields at the end of a struct, and keep them zero until the
// cluster version permits them.
package wire

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false
//go:generate gofmt -w -r "msgp.Skip(a) -> model.SkipZeroField(a)" codec_gen.go
