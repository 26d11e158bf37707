package meta

// The decoders of Raft commands and snapshots refuse unknown fields, as those of package proto do.
//go:generate sh -c "gofmt -w -r 'msgp.Skip(a) -> proto.SkipZeroField(a)' *_gen.go"
