package archive

import "time"

// JumpMarkerInterval is the time after which a writer replaces its ClockJump by a longer one.
const JumpMarkerInterval = 5 * time.Second

// jumpSlack exceeds JumpMarkerInterval and the pause of an idle node, and the delay with which a node learns of a jump.
const jumpSlack = int64(20 * time.Second)

// ClockJump states that the wall clocks were Size nanoseconds ahead of the times of entries from First to Last. Either may have been
// right. Its writer deletes it if the clocks return.
type ClockJump struct {
	Node              uint64
	First, Last, Size int64
}

func (ClockJump) getKind() string { return ".jump" }

// Covers reports whether the time of an entry is within the jump.
func (j ClockJump) Covers(entryTime int64) bool {
	return j.First-jumpSlack <= entryTime && entryTime <= j.Last+jumpSlack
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
