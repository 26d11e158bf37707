package mergequeue

// Space is the pressure on the fullest disk of a partition's members. Each value from SpaceLow to SpaceMinimal is a level.
type Space uint8

// Levels of space. The numbers are part of wire.Ack.
const (
	SpaceSufficient Space = 0
	SpaceLow        Space = 1
	// From SpaceCritical, nothing delays a merge that is due.
	SpaceCritical Space = 6
	SpaceMinimal  Space = 14
	// SpaceExhausted means that the partition refuses values.
	SpaceExhausted Space = 15
)

// lowSpaceWeight is the weight of garbage at SpaceLow. Each level up to SpaceMinimal adds 1.
const lowSpaceWeight = 3

// GetLowSpace returns the level of a disk that has low space, tableSize bytes of tables, and slackSize free bytes above its
// reserve. Merges keep the weighted garbage near a quarter of the tables, so this level keeps the garbage below slackSize.
func GetLowSpace(tableSize, slackSize int64) Space {
	weight := tableSize/4/max(slackSize, 1) + 1
	return SpaceLow + Space(min(max(weight, lowSpaceWeight), SpaceMinimal.GetGarbageWeight())-lowSpaceWeight)
}

// GetGarbageWeight returns the factor by which garbage counts in the choice and the rate of full merges.
func (s Space) GetGarbageWeight() int64 {
	if s == SpaceSufficient {
		return 1
	}
	return lowSpaceWeight + int64(min(s, SpaceMinimal)-SpaceLow)
}
