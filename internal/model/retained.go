package model

import "time"

//msgp:vartuple RetainedState RetainedDisk RetainedPolicy

// RetainedState is the part of the metadata service's state that no record implies. Each node stores it with the
// Definition, so that `salvor meta rebuild` can restore it.
type RetainedState struct {
	// Decommissioned lists, in order, the nodes that an operator has decommissioned.
	Decommissioned []NodeID
	FormerDisks    []RetainedDisk
	Policy         RetainedPolicy
	// ShortDisks lists the former disks that must reach a known log end to resume. FormerDisks omits them, so none resumes after a rebuild.
	ShortDisks []RetainedDisk
}

// RetainedDisk is a generation that another disk ended.
type RetainedDisk struct {
	Member  Member
	LastRun RunID
}

// RetainedPolicy is the operator's settings for the rebuild of copies.
type RetainedPolicy struct {
	Paused        bool
	Deadline      time.Duration
	LatencyFactor float64
	FixedRate     int64
	RestartedAt   int64
}
