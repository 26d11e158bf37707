package model

import "time"

//msgp:vartuple RetainedState RetainedPolicy

// RetainedState holds the operators' decisions that no record implies. Each node stores it with the Definition, so that a
// forced rebuild keeps them without any snapshot.
type RetainedState struct {
	// Decommissioned lists, in order, the nodes that an operator has decommissioned.
	Decommissioned []NodeID
	FormerDisks    RetiredList
	Policy         RetainedPolicy
	ShortDisks     RetiredList
}

// RetainedPolicy is the operator's settings for the rebuild of copies.
type RetainedPolicy struct {
	Paused        bool
	Deadline      time.Duration
	LatencyFactor float64
	FixedRate     int64
	RestartedAt   int64
}
