package model

import "time"

// heartbeatsPerLease is the number of renewals that a node asks for within one lease.
const heartbeatsPerLease = 4

// GetHeartbeatInterval returns the period of a node's requests for a renewal of lease.
func GetHeartbeatInterval(lease time.Duration) time.Duration { return lease / heartbeatsPerLease }
