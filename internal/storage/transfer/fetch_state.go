package transfer

import (
	"fmt"
	"slices"
)

// fetchState is the progress of a fileFetch.
type fetchState uint8

const (
	// fetchQueued waits for one of the partition's maxRunningFetchCount slots.
	fetchQueued fetchState = iota
	// fetchChecking reads the local file from the device, to find the blocks that it lacks.
	fetchChecking
	// fetchPulling obtains those blocks. It is the only state with a pull.
	fetchPulling
	// fetchCompleting makes the file durable, and records its lost blocks.
	fetchCompleting
	// fetchEnded follows any state: the file is complete, the disk has failed, or no call needs the file.
	fetchEnded
)

var nextFetchStates = [fetchEnded + 1][]fetchState{
	fetchQueued:     {fetchChecking, fetchPulling, fetchEnded},
	fetchChecking:   {fetchPulling, fetchEnded},
	fetchPulling:    {fetchChecking, fetchCompleting, fetchEnded},
	fetchCompleting: {fetchChecking, fetchEnded},
}

func (f *fileFetch) enterState(state fetchState, p *pull) {
	if !slices.Contains(nextFetchStates[f.state], state) || (p != nil) != (state == fetchPulling) {
		panic(fmt.Sprintf("the fetch of table %s cannot change from state %d to state %d with pull %p", f.key, f.state, state, p))
	}
	f.state, f.pull = state, p
}

// pullState is the progress of a pull. It only increases.
type pullState uint8

const (
	pullRunning pullState = iota
	// pullStopping sends no request, and waits for its running writes.
	pullStopping
	pullFinished
)
