package config

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIsolationTimeoutThatWouldOverflowIsRefused(t *testing.T) {
	settings := DefaultSettings()
	settings.IsolationTimeout = maxIsolationTimeout
	require.Nil(t, findInvalidSetting(settings, DefaultSettings()))
	settings.IsolationTimeout = 2562047*time.Hour + 47*time.Minute
	require.ErrorContains(t, findInvalidSetting(settings, DefaultSettings()), "expected at most")
}
