package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
)

func TestFullQuotaEvictsOnlyTheLongestEvictableConnection(t *testing.T) {
	quota := NewQuota(4)
	busy, delayed, older, newer := quota.Admit(nil), quota.Admit(nil), quota.Admit(nil), quota.Admit(nil)
	require.Nil(t, quota.Admit(nil))
	busy.AllowEviction(-time.Hour)
	busy.ForbidEviction()
	delayed.AllowEviction(time.Hour)
	newer.AllowEviction(0)
	older.AllowEviction(-time.Minute)
	require.NotNil(t, quota.Admit(nil))
	require.Equal(t, []bool{false, false, true, false}, []bool{busy.closed, delayed.closed, older.closed, newer.closed})
	require.NoError(t, older.Close())
	require.NotNil(t, quota.Admit(nil))
	require.Nil(t, quota.Admit(nil), "a second Close released a second slot")
}

func TestDialCountsAgainstItsQuota(t *testing.T) {
	listener := porttest.OpenListener(t)
	defer listener.Close()
	quota := NewQuota(1)
	_, err := dialSocket(t.Context(), "127.0.0.1:invalid", quota, false)
	require.Error(t, err)
	conn, err := dialSocket(t.Context(), listener.Addr().String(), quota, false)
	require.NoError(t, err)
	_, err = dialSocket(t.Context(), listener.Addr().String(), quota, false)
	require.ErrorIs(t, err, ErrBudget)
	require.NoError(t, conn.Close())
	require.Zero(t, quota.openCount)
}
