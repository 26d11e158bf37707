package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// panickingLog panics when a command opens the key poison.
type panickingLog struct{ *testPartition }

func (panickingLog) CheckKey(key []byte) error {
	if string(key) == "poison" {
		panic("injected")
	}
	return nil
}

func TestPanicRefusesOnlyItsTransaction(t *testing.T) {
	p := newTestPartition(t)
	p.machine.log = panickingLog{p}
	p.runTransaction("RPUSH events logged", func() {})
	commands := [][][]byte{{[]byte("RPUSH"), []byte("events"), []byte("refused")}, {[]byte("INCR"), []byte("poison")}}
	var write Write
	write.SetRequest(&wire.Request{Operation: wire.OperationTransaction, Key: commands[0][1], Value: model.Append(nil, &model.Transaction{Commands: commands})})
	var result Result
	require.Equal(t, OutcomeRefused, p.machine.Evaluate(&write, ExpiryWait{}, &result))
	require.Equal(t, errPanic.Error(), result.Response.Detail)
	p.runTransaction("LRANGE events -2 -1", func() {})
}
