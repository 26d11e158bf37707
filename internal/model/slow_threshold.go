package model

import (
	"cmp"
	"fmt"
	"time"
)

const defaultSlowThreshold = 100 * time.Millisecond

// GetDuration returns the latency from which a request is slow.
func (t SlowThreshold) GetDuration() time.Duration {
	return cmp.Or(time.Duration(t), defaultSlowThreshold)
}

// String formats GetDuration.
func (t SlowThreshold) String() string { return t.GetDuration().String() }

// MarshalText returns the form of String.
func (t SlowThreshold) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (t *SlowThreshold) UnmarshalText(text []byte) error {
	duration, err := time.ParseDuration(string(text))
	if err != nil || duration <= 0 {
		return fmt.Errorf("expected a positive duration, such as 20ms, found %q", text)
	}
	if *t = SlowThreshold(duration); duration == defaultSlowThreshold {
		*t = 0
	}
	return nil
}
