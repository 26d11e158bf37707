package upgrade

import "maps"

// version4Directories are the states that only a release of cluster version 4 or later has golden directories of.
var version4Directories = []goldenDirectory{
	{name: "marks", flags: "--nodes 6 --set mark_holders=3", generate: generateMarks, requiredFiles: []string{heldLogFiles}},
	{name: "forced_rebuild", flags: "--nodes 5", generate: generateForcedRebuild, requiredFiles: []string{heldLogFiles}},
}

const heldLogFiles = "n*/data/metadata/segment-*"

// generateMarks recovers from a power cut while the mark holders of one rack stay down, and then cuts the power again.
func generateMarks(g *generator) {
	generateTables(g)
	g.endNodes("power-cut --torn", "n0", "n1", "n2", "n3", "n4", "n5")
	g.requireSuccess(nil, "local start n0 n1 n3 n4")
	g.changeKeys(17, "without a rack")
	g.recordOutputs()
	g.requireSuccess(nil, "local power-cut --torn all")
}

// generateForcedRebuild rebuilds the metadata without two nodes, and approves half of the partitions.
func generateForcedRebuild(g *generator) {
	generateTables(g)
	g.requireSuccess(nil, "local down")
	g.requireSuccess(nil, "local wipe m0 m1 m2")
	g.requireSuccess(nil, "local start m0 m1 m2 n0 n1 n2")
	g.waitForSuccess("meta rebuild --force --gone n3 --gone n4")
	g.requireSuccess(nil, "local start n3 n4")
	g.DeadCount = partitionCount / 2
	for partition := g.DeadCount; partition < partitionCount; partition++ {
		g.approveLoss(partition)
	}
	isDead := func(key, _ string) bool { return getPartition(key) < g.DeadCount }
	g.RepliesAfterApproval = g.Replies.filter(isDead)
	maps.Copy(g.Replies, g.RepliesAfterApproval.replaceAll(unavailableReply))
	g.writeKeys(generateValues(keyPrefix, keyCount, 17, "after the rebuild").filter(func(key, reply string) bool { return !isDead(key, reply) }))
	g.requireReplies(g.Replies)
	g.waitForHealthyCount(partitionCount - g.DeadCount)
	g.recordOutputs()
	deleteField(g.Outputs, "own_ballots") // Each later leadership extends it.
}

// deleteField removes the named field from every object in the JSON value.
func deleteField(value any, name string) {
	switch value := value.(type) {
	case map[string]any:
		delete(value, name)
		for _, field := range value {
			deleteField(field, name)
		}
	case []any:
		for _, element := range value {
			deleteField(element, name)
		}
	}
}
