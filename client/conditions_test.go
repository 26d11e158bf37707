package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestContradictoryOptionsAreInvalid(t *testing.T) {
	sockettest.Run(t, testContradictoryOptionsAreInvalid)
}

func testContradictoryOptionsAreInvalid(t *testing.T) {
	store := openClient(t, routertest.Start(t, 1))
	for expected, request := range map[string]client.Request{
		"unknown condition":  {Operation: client.OperationSet, Condition: 9},
		"only IfEqual":       {Operation: client.OperationSet, Expected: []byte("a")},
		"is negative":        {Operation: client.OperationSet, TTL: -time.Second},
		"only one of":        {Operation: client.OperationSet, TTL: time.Second, KeepTTL: true},
		"only a write":       {Operation: client.OperationGet, Condition: client.IfPresent},
		"takes no expiry":    {Operation: client.OperationDelete, ExpiresAt: time.Now()},
		"expected value has": {Operation: client.OperationDelete, Condition: client.IfEqual, Expected: make([]byte, client.MaxValueSize+1)},
	} {
		err := store.Execute(t.Context(), request).Err
		require.ErrorIs(t, err, client.ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
	_, _, err := store.Expire(t.Context(), nil, 0)
	require.ErrorIs(t, err, client.ErrInvalid)
}
