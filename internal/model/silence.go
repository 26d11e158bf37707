package model

//msgp:vartuple Silence

// Silence records that one run of a node has passed its isolation timeout. No leader renews the run's lease while it is stored.
type Silence struct {
	Node NodeID
	Run  RunID
	// Time is at or after the end of that timeout, in Unix nanoseconds. In a command, 0 removes the Silence.
	Time int64
}
