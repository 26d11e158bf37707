package archive

import "slices"

// JumpSlack, in nanoseconds, exceeds the pause between the batches of an idle node, and the delay with which a node learns of a jump.
const JumpSlack = int64(20e9)

// ClockJump states that the wall clocks were Size nanoseconds ahead of the times of entries from First to Last. Either may have been
// right. Its writer deletes it if the clocks return.
type ClockJump struct {
	Node              uint64
	First, Last, Size int64
	// ConfirmationCount is 1 if the times of the node's entries followed the wall clocks after Last, and otherwise 0.
	ConfirmationCount uint64
}

func (ClockJump) getKind() string { return ".jump" }

// Join returns the period that j and the markers of other nodes for the same jump describe. The first confirmation ends it: a
// node that is cut off from the metadata service does not learn of that.
func (j ClockJump) Join(all []ClockJump) ClockJump {
	joined := j
	var confirmations []int64
	for _, other := range all {
		if max(other.Size-j.Size, j.Size-other.Size) <= clockTolerance && other.First <= j.Last+JumpSlack && j.First <= other.Last+JumpSlack {
			if joined.First, joined.Last = min(joined.First, other.First), max(joined.Last, other.Last); other.ConfirmationCount > 0 {
				confirmations = append(confirmations, other.Last)
			}
		}
	}
	if len(confirmations) > 0 {
		joined.Last, joined.ConfirmationCount = slices.Min(confirmations), 1
	}
	return joined
}

func (a *Archive) getClockDirectory() string { return a.cluster + "/clocks" }

// PutClockJump stores jump.
func (a *Archive) PutClockJump(jump ClockJump) error {
	return a.putObject(formatName(a.getClockDirectory(), jump), encodeEnvelope(&LogHeader{}))
}

// DeleteClockJumps deletes those of jumps that are stored.
func (a *Archive) DeleteClockJumps(jumps []ClockJump) error {
	var names []string
	for _, jump := range jumps {
		names = append(names, formatName(a.getClockDirectory(), jump))
	}
	return a.deleteObjects(names)
}

// ListClockJumps reads only names.
func (a *Archive) ListClockJumps() (jumps []ClockJump, err error) {
	objects, err := listObjects(a.store, a.getClockDirectory())
	for _, object := range selectObjects[ClockJump](objects) {
		jumps = append(jumps, object.key)
	}
	return jumps, err
}
