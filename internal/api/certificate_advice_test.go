package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A renewal cannot move the expiry beyond that of the authority.
func TestAdviceForAnExpiringCertificateNamesTheRotation(t *testing.T) {
	now := time.Unix(1, 0)
	conditions := ListCertificateConditions("n0", now.Add(time.Hour), now)
	require.Len(t, conditions, 1)
	require.Regexp(t, "--replace.*salvor authority add", conditions[0].Cause)
}
