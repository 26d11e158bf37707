package model

// ClusterTime is the time against which keys expire, in Unix milliseconds. The committed one never decreases.
type ClusterTime int64

// HasPassed reports whether a key with the expiry expiresAt is absent at t. An expiry of 0 never passes.
func (t ClusterTime) HasPassed(expiresAt ClusterTime) bool { return expiresAt != 0 && expiresAt < t }

// ExpiryQuantileCount is the number of equal shares of a table whose expiries its TableFile records.
const ExpiryQuantileCount = 8
