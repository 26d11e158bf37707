package state

// The decoders of Raft commands and snapshots refuse unknown fields, as those of package model do.
//go:generate sh -c "gofmt -w -r 'msgp.Skip(a) -> model.SkipZeroField(a)' *_gen.go"
