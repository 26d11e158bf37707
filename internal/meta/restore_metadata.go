package meta

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// unknownGenerationLead raises generations beyond any that an unheard disk could hold.
const unknownGenerationLead = 1000

// RestoreMetadata is `salvor meta rebuild`. It replaces a rolled-back state with the newest records that the nodes hold.
// It needs every node that a cluster file or a disk names, except those in request.Gone, which are decommissioned.
func (l *Leader) RestoreMetadata(request api.MetaRebuildRequest, done func(api.MetaRebuild, error)) {
	if l.state.Rollback == "" && request.WasHalted {
		done(l.describeStoredRebuild(), nil)
		return
	} else if l.state.Rollback == "" {
		done(api.MetaRebuild{}, errors.New("no node contradicts the metadata service, so there is nothing to rebuild"))
		return
	} else if l.dumps != nil || slices.ContainsFunc(l.listPendingCommands(), hasRebuild) {
		done(api.MetaRebuild{}, fmt.Errorf("another rebuild is running: %w", ErrNotLeader))
		return
	}
	dumps := make(map[string]*wire.RecordDump)
	l.dumps = dumps
	connected := slices.Sorted(maps.Keys(l.connections))
	for _, name := range connected {
		l.driver.SendNode(l.connections[name], newDumpTask())
	}
	otherNames := slices.Concat(request.Listed, connected)
	isSilent := func(name string) bool {
		return name != "" && dumps[name] == nil && !slices.Contains(request.Gone, name)
	}
	isComplete := func() bool {
		return !slices.ContainsFunc(otherNames, isSilent) && !slices.ContainsFunc(l.mergeDefinitions(dumps, otherNames).NodeNames, isSilent)
	}
	l.startOperation(taskTimeout, &operation{isComplete: isComplete, finish: func(err error) {
		l.dumps = nil
		maps.DeleteFunc(dumps, func(name string, _ *wire.RecordDump) bool { return slices.Contains(request.Gone, name) })
		definition := l.mergeDefinitions(dumps, otherNames)
		indexed := make([]*wire.RecordDump, len(definition.NodeNames))
		for node, name := range definition.NodeNames {
			indexed[node] = dumps[name]
		}
		err = cmp.Or(err, checkNodeNames(definition, request.Gone, isSilent))
		if err := cmp.Or(err, checkDumps(definition, indexed)); err != nil {
			done(api.MetaRebuild{}, err)
			return
		}
		state, result := l.mergeDumps(definition, indexed)
		if request.DryRun {
			done(result, nil)
			return
		}
		l.command.Rebuild = state
		// Applying the rebuild replaces this Leader, which ends the operation.
		l.waitForState(func() bool { return l.state.Rollback == "" }, func(err error) { done(result, err) })
	}})
}

// describeStoredRebuild returns the present result of the last rebuild.
func (l *Leader) describeStoredRebuild() (result api.MetaRebuild) {
	for _, partition := range l.state.Partitions {
		if needsApproval(partition.Record) {
			result.Unproven = append(result.Unproven, partition.Record.Partition)
		}
	}
	for _, node := range l.state.Unheard.Nodes {
		result.Unheard, result.MaxUnheardCount = append(result.Unheard, l.GetNodeName(node)), l.state.Unheard.Quorum-1
	}
	result.Complete, result.Incomplete = len(l.state.Partitions)-len(result.Unproven), len(result.Unproven)
	return result
}

func needsApproval(rebuilt *model.Record) bool {
	return metastate.IsSuspended(rebuilt) || rebuilt.IsStopped()
}

func hasRebuild(command *metastate.Command) bool { return command.Rebuild != nil }

func newDumpTask() *wire.Task {
	return &wire.Task{Kind: wire.TaskDumpRecords, Name: wire.DumpWithEvidence}
}

// checkNodeNames refuses an unknown name in gone, and a node of definition that is silent.
func checkNodeNames(definition *model.Definition, gone []string, isSilent func(name string) bool) error {
	for _, name := range gone {
		if _, found := definition.FindNode(name); !found {
			return fmt.Errorf("the cluster has no node %q; if it had, add the node to the cluster file", name)
		}
	}
	silent := slices.DeleteFunc(slices.Clone(definition.NodeNames), func(name string) bool { return !isSilent(name) })
	if len(silent) > 0 {
		return fmt.Errorf("a rebuild needs the records of every node, and %s did not answer; "+
			"start them, or pass --gone for those that are lost for good", strings.Join(silent, ", "))
	}
	return nil
}

// findNewestDefinition returns the newest definition in the dumps that isEligible accepts, or nil.
func (l *Leader) findNewestDefinition(dumps map[string]*wire.RecordDump, isEligible func(*wire.RecordDump) bool) (newest *model.Definition) {
	for _, name := range slices.Sorted(maps.Keys(dumps)) {
		if held := dumps[name].Definition; held != nil && isEligible(dumps[name]) && (newest == nil || l.isNewerDefinition(held, newest)) {
			newest = held
		}
	}
	return newest
}

// isNewerDefinition compares the revisions last, because a restored service can give an old definition a new one. The
// version and the names only grow.
func (l *Leader) isNewerDefinition(held, other *model.Definition) bool {
	if order := cmp.Or(cmp.Compare(held.Version, other.Version), cmp.Compare(len(held.NodeNames), len(other.NodeNames))); order != 0 {
		return order > 0
	} else if isLost := !l.state.Contains(held.Revision); isLost == l.state.Contains(other.Revision) {
		return isLost
	}
	return held.Revision.IsAfter(other.Revision)
}

// mergeDefinitions returns the newest definition of the bootstrap that has records, with the longest periods and the
// relocations on any node, and with the nodes of otherNames, of the rolled-back state and of the member's file. Disks of
// format version 1 have none.
func (l *Leader) mergeDefinitions(dumps map[string]*wire.RecordDump, otherNames []string) *model.Definition {
	origin := l.findNewestDefinition(dumps, func(dump *wire.RecordDump) bool { return len(dump.Records) > 0 }).GetOrigin()
	newest := l.findNewestDefinition(dumps, func(dump *wire.RecordDump) bool { return origin == 0 || dump.Definition.Origin == origin })
	if newest = cmp.Or(newest, l.state.Definition); newest == nil {
		newest = newImplicitDefinition(l.file, l.state)
	}
	merged := *newest
	for _, dump := range dumps {
		if held := dump.Definition; held != nil {
			merged.FormerLease = max(merged.FormerLease, held.Settings.Lease, held.FormerLease)
			merged.FormerIsolationTimeout = max(merged.FormerIsolationTimeout, held.Settings.IsolationTimeout, held.FormerIsolationTimeout)
			if held.Origin == merged.Origin && !slices.Equal(held.Relocations, merged.Relocations) {
				merged.Relocations = model.MergeRelocations(merged.Relocations, held.Relocations)
			}
		}
	}
	names := slices.Clone(l.cluster.NodeNames)
	for _, node := range l.file.Nodes {
		names = append(names, node.Name)
	}
	for _, name := range append(names, otherNames...) {
		if _, found := merged.FindNode(name); !found && name != "" {
			merged.NodeNames = append(slices.Clip(merged.NodeNames), name)
		}
	}
	return &merged
}

// checkDumps refuses the disks whose use in a rebuild could not be undone. dumps is indexed as in mergeDumps.
func checkDumps(definition *model.Definition, dumps []*wire.RecordDump) error {
	hasCopy, nodeOfRun := make(map[model.NodeID]bool), make(map[model.RunID]model.NodeID)
	originOfRun := make(map[model.RunID]uint64)
	for _, dump := range dumps {
		if dump == nil {
			continue
		}
		for _, record := range dump.Records {
			for _, holder := range record.Copies {
				hasCopy[holder.Node], nodeOfRun[holder.Run] = true, holder.Node
				if holder.Run != 0 {
					originOfRun[holder.Run] = cmp.Or(dump.Definition.GetOrigin(), originOfRun[holder.Run])
				}
			}
		}
	}
	var empty []string
	namesByOrigin := make(map[uint64][]string)
	for index, dump := range dumps {
		node, name := model.NodeID(index), definition.NodeNames[index]
		switch {
		case dump == nil:
		case len(dump.Records) > 0:
			origin := dump.Definition.GetOrigin()
			for _, run := range dump.Runs {
				origin = cmp.Or(origin, originOfRun[run]) // A new disk can store its first records before its definition.
			}
			origin = cmp.Or(origin, unrecordedOrigin)
			namesByOrigin[origin] = append(namesByOrigin[origin], name)
			if held := dump.Definition; held != nil && held.Origin == definition.Origin && !hasNamePrefix(definition, held.NodeNames) {
				return fmt.Errorf("the records of %s use other node IDs than those of the newest definition; "+
					"stop the node, pass --gone for it, and start it after the rebuild", name)
			}
			if recorded, isKnown := nodeOfRun[dump.Address.Run]; isKnown && dump.Address.Run != 0 && recorded != node {
				return fmt.Errorf("the records name %s as node %d, and the cluster file as node %d; "+
					"restart the members with the nodes in their original order", name, recorded, node)
			}
		case hasCopy[node] && dump.Definition.GetOrigin() != definition.Origin:
			empty = append(empty, name)
		}
	}
	if len(namesByOrigin) > 1 {
		return fmt.Errorf("the nodes belong to different bootstraps of this cluster ID, in the groups %v; check their mounts",
			slices.SortedFunc(maps.Values(namesByOrigin), slices.Compare))
	} else if len(empty) > 0 {
		return fmt.Errorf("the data directories of %s are empty; check their mounts, or pass --gone if their data is lost for good",
			strings.Join(empty, ", "))
	}
	return nil
}

// hasNamePrefix reports whether definition gives each of names its index as the ID. Two branches can give one ID to two nodes.
func hasNamePrefix(definition *model.Definition, names []string) bool {
	return len(names) <= len(definition.NodeNames) && slices.Equal(names, definition.NodeNames[:len(names)])
}

func isValidRecord(record *model.Record, partitionCount int) bool {
	return record != nil && int(record.Partition) < partitionCount && len(record.Seals) > 0
}

// listValidRecords returns the records of dump that belong to a cluster of partitionCount partitions.
func listValidRecords(dump *wire.RecordDump, partitionCount int) []*model.Record {
	return slices.DeleteFunc(slices.Clone(dump.Records), func(record *model.Record) bool { return !isValidRecord(record, partitionCount) })
}

// isWholeDisk reports whether dump comes from a disk that has belonged to the cluster, and that is not known to have lost data.
func isWholeDisk(dump *wire.RecordDump, definition *model.Definition) bool {
	return dump != nil && dump.Address.Run != 0 && (len(dump.Records) > 0 || dump.Definition.GetOrigin() == definition.Origin)
}

// getMinRelocationQuorum returns the lowest quorum of definition and of the dumps of its bootstrap. The newest definition
// may be of a restored branch, so it does not bound the quorum that a relocation has used. Cluster version 2 stored no quorum.
func getMinRelocationQuorum(definition *model.Definition, dumps []*wire.RecordDump) int {
	quorum := definition.GetRelocationQuorum()
	for _, dump := range dumps {
		if dump != nil && dump.Definition != nil && dump.Definition.HasVersion(3) && dump.Definition.Origin == definition.Origin {
			quorum = min(quorum, dump.Definition.GetRelocationQuorum())
		}
	}
	return quorum
}

// mayBeReplacedBy reports whether member, of the write set at revision, has a later generation than its node's element of dumps,
// and that disk is not known to have resumed its own generation since.
func mayBeReplacedBy(dumps []*wire.RecordDump, member model.Member, revision model.Revision) bool {
	if int(member.Node) >= len(dumps) || dumps[member.Node] == nil {
		return false
	}
	dump := dumps[member.Node]
	hasResumed := dump.Generation != 0 && hasFormerDisk(dump.Definition, member) && !revision.IsAfter(dump.Newest)
	return dump.Generation < member.Generation && !hasResumed
}

// mergeDumps builds a state from the dumps, which are indexed by node and nil for a node that is gone.
func (l *Leader) mergeDumps(definition *model.Definition, dumps []*wire.RecordDump) (*metastate.State, api.MetaRebuild) {
	state := &metastate.State{
		Definition: definition, Partitions: make([]metastate.Partition, definition.Partitions), TermOffset: l.state.TermOffset + l.term,
		Time: l.state.Time,
	}
	var gone []model.NodeID
	isReplaced := make(map[model.NodeID]bool)
	copies := make([][]*heldCopy, definition.Partitions)
	for _, address := range listFileAddresses(l.file, definition) {
		state.GetOrCreateNode(address.Node).Address = address
	}
	for node, dump := range dumps {
		stored := state.GetOrCreateNode(model.NodeID(node))
		if dump == nil {
			stored.Decommissioned, gone = true, append(gone, model.NodeID(node))
			continue
		}
		dump.Address.Node = model.NodeID(node)
		stored.Address, stored.Generation, stored.Software = dump.Address, dump.Generation, dump.Software
		state.TermOffset = max(state.TermOffset, dump.HighestTerm)
		state.Time = max(state.Time, dump.ClusterTime)
		for _, held := range l.listHeldCopies(model.NodeID(node), dump, definition.Partitions) {
			copies[held.record.Partition] = append(copies[held.record.Partition], held)
			for _, member := range held.record.WriteSet {
				named := state.GetOrCreateNode(member.Node)
				named.HighestGeneration = max(named.HighestGeneration, member.Generation)
				isReplaced[member.Node] = isReplaced[member.Node] || mayBeReplacedBy(dumps, member, held.record.Revision)
			}
		}
	}
	branches := make([]*branch, len(copies))
	for partition := range copies {
		branches[partition] = chooseBranch(copies[partition], definition, gone...)
	}
	images := l.findImages(definition, dumps, branches)
	unheard := metastate.UnheardDisks{Quorum: getMinRelocationQuorum(definition, dumps), DefinitionRevision: definition.Revision}
	var result api.MetaRebuild
	for index := range state.Nodes {
		stored, isNamed := &state.Nodes[index], index < len(dumps) && definition.NodeNames[index] != ""
		if isNamed && isWholeDisk(dumps[index], definition) && !isReplaced[model.NodeID(index)] && !images[model.NodeID(index)] {
			if dump := dumps[index]; dump.UnchangedRun != 0 {
				stored.UnchangedDisk = metastate.FormerDisk{Generation: stored.Generation, LastRun: dump.UnchangedRun, MinEnd: dump.UnchangedRunEnd}
			}
			continue
		}
		// A node that is wiped, gone or on an earlier disk is of no generation that a write set names.
		stored.Generation = max(stored.Generation, stored.HighestGeneration) + unknownGenerationLead
		if isNamed {
			unheard.Nodes, result.Unheard = append(unheard.Nodes, model.NodeID(index)), append(result.Unheard, definition.NodeNames[index])
		}
	}
	restoreRetainedState(state)
	if len(unheard.Nodes) > 0 {
		state.TermOffset = skipUnheardTerms(state.TermOffset, l.driver.GetWallTime())
		result.MaxUnheardCount = unheard.Quorum - 1
		unheard.HeardDisks = summarizeHeardDisks(dumps, copies, unheard.Nodes)
		if definition.HasVersion(3) {
			unheard.HaltedLog = &metastate.HaltedLog{Applied: l.state.Applied, Leaderships: l.state.Leaderships, TermOffset: l.state.TermOffset}
			unheard.KnownRuns = append(l.listKnownRuns(definition, unheard.Nodes, copies), listReplacedDisks(definition, unheard.Nodes, dumps...)...)
			state.Unheard = unheard
		}
	}
	definition.RestoreSource = addSkippedTerms(definition.RestoreSource, dumps, state.TermOffset)
	restorePartitions(state, branches, &unheard)
	addReportsForEarlierProofs(state, dumps, images, l.getLatestWallTime())
	for _, partition := range state.Partitions {
		if needsApproval(partition.Record) {
			result.Unproven = append(result.Unproven, partition.Record.Partition)
		}
	}
	expelReplacedServers(state, dumps)
	result.Complete, result.Incomplete = definition.Partitions-len(result.Unproven), len(result.Unproven)
	return state, result
}

// expelReplacedServers ends each run that may still serve a partition whose newest record has no copy on its node.
func expelReplacedServers(state *metastate.State, dumps []*wire.RecordDump) {
	for node, dump := range dumps {
		if dump != nil && slices.ContainsFunc(listValidRecords(dump, len(state.Partitions)), func(record *model.Record) bool {
			server := record.FindServer()
			return server != nil && server.Run == dump.Address.Run && state.Partitions[record.Partition].Record.FindCopy(server.Node) == nil
		}) {
			state.Nodes[node].ExpelledRun = dump.Address.Run
		}
	}
}

// restorePartitions gives each partition of state the record that continues its element of branches.
func restorePartitions(state *metastate.State, branches []*branch, unheard *metastate.UnheardDisks) {
	placements := placePartitions(state)
	minLimit := getMinDecreeLimit(state)
	for index, chosen := range branches {
		partition := &state.Partitions[index]
		if chosen == nil {
			record := &model.Record{Partition: model.PartitionID(index), Seals: []model.Seal{{}}}
			for _, node := range placements[index] {
				record.Copies = append(record.Copies, model.Copy{Node: node})
			}
			partition.Record = metastate.SuspendRecord(record, unheard)
		} else if partition.Record = chosen.restoreRecord(unheard, state.Definition); metastate.IsSuspended(partition.Record) {
			partition.Committed = chosen.getCommittedDecree() // The record of a returning disk must not void it.
		}
		if metastate.IsSuspended(partition.Record) {
			partition.Record.DecreeLimit = max(partition.Record.DecreeLimit, minLimit)
		}
	}
}
