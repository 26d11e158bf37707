package resp

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestCommandOnSeveralKeysNeedsTheDefinition(t *testing.T) {
	sockettest.Run(t, testCommandOnSeveralKeysNeedsTheDefinition)
}

func testCommandOnSeveralKeysNeedsTheDefinition(t *testing.T) {
	f := startFixture(t)
	f.server.RequireDefinition()
	client := f.dialServer()
	client.sendInput("MSET {a}1 x\nMSET {a}1 y {a}2 y\nDEL {a}1 {a}2\nMGET {a}1 {a}2\nMGET {a}1\n")
	const refusal = "-TRYAGAIN .*has not registered.*"
	client.requireLines(`\+OK`, refusal, refusal, refusal, `\*1`, `\$1`, "x")

	f.server.SetDefinition(&model.Definition{KeyHash: model.KeyHashCRC32})
	keyMap, _ := f.server.router.GetKeyMap()
	require.Equal(t, model.KeyHashSlot, keyMap.Hash, "the hash that came with the routes stays")
	client.sendInput("EXISTS {a}1 {a}2\n")
	client.requireLines(":1")
}
