package drill

// planRoll alternates graceful stops, kills and power cuts. The rack that has been down longest returns first.
func planRoll(racks []string, roll *rollStep) []step {
	var steps []step
	downCount := min(roll.RacksDown, len(racks))
	for index := range len(racks) + downCount {
		if index >= downCount {
			steps = append(steps, newStartStep(racks[index-downCount]))
		}
		if index < len(racks) {
			rack := targets{racks[index]}
			steps = append(steps, []step{{Stop: rack}, {Kill: rack}, {PowerCut: &powerCutStep{Targets: rack, Torn: true}}}[index%3])
		}
		if roll.Gap > 0 {
			steps = append(steps, step{Sleep: roll.Gap})
		}
	}
	return steps
}
