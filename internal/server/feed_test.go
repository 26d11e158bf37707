package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestLimitedCertificateFollowsOnlyItsKeys(t *testing.T) {
	sockettest.Run(t, testLimitedCertificateFollowsOnlyItsKeys)
}

func testLimitedCertificateFollowsOnlyItsKeys(t *testing.T) {
	c := startSharedCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	viewer := c.openStore("viewer")
	feed, err := viewer.OpenFeed(viewer.NewOldestCursor())
	require.NoError(t, err)
	var keys []string
	for len(keys) < len(listKeys("b")) {
		events, err := feed.Read(ctx)
		require.NoError(t, err)
		for _, event := range events {
			keys = append(keys, string(event.Key))
		}
	}
	require.ElementsMatch(t, listKeys("b"), keys)

	feed.Close()
	_, err = feed.Read(ctx)
	require.ErrorIs(t, err, client.ErrClosed)
}
