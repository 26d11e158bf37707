package meta

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/rebuild"
	"github.com/pinecrest-freight/salvor/internal/meta/report"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A node's disk space is low below 1/lowSpaceDivisor of its tables, which merges may need, or below minSpareBytes.
const (
	lowSpaceDivisor = 4
	minSpareBytes   = 32 << 20
)

// SetCertificateExpiry records when the certificate that the named process last presented expires.
func (s *Service) SetCertificateExpiry(name string, expiry time.Time) {
	s.certificateExpiries[name] = expiry
}

// SetClientExpiries records, by name, when the certificates of the connected Go clients expire.
func (s *Service) SetClientExpiries(expiries map[string]time.Time) { s.clientExpiries = expiries }

// listConditions returns everything that is wrong with the nodes and the partitions. status has its other fields.
func (l *Leader) listConditions(status *api.Status) (conditions []api.Condition) {
	addConditions := func(kind api.ConditionKind, causes ...string) {
		for _, cause := range causes {
			conditions = append(conditions, api.NewCondition(kind, api.SubjectCluster, cause))
		}
	}
	if err := l.CheckReady(nil); errors.Is(err, ErrRolledBack) || errors.Is(err, ErrNotBootstrapped) {
		addConditions(api.ConditionMetadataLost, err.Error())
	}
	addConditions(api.ConditionMetadataUnconfirmed, l.listUnconfirmedAlarms()...)
	addConditions(api.ConditionNetworkSplit, l.listSplitAlarms()...)
	conditions = append(conditions, status.Partitions.ListConditions()...)
	addConditions(api.ConditionPartitionStopped, l.listStopAlarms()...)
	for _, alarm := range l.listMarkAlarms() {
		name, cause, _ := strings.Cut(alarm, ": ")
		conditions = append(conditions, api.NewCondition(api.ConditionSyncedWritesLost, name, cause))
	}
	conditions = append(conditions, l.listClockConditions()...)
	addConditions(api.ConditionRebuildHindered, l.listRebuildAlarms()...)
	rebuildStatus := &status.Rebuild
	if nodes := rebuildStatus.ConflictNodes; len(nodes) > 0 {
		addConditions(api.ConditionRebuildHindered, fmt.Sprintf(
			"the rebuild exceeds the latency budget on %d nodes, such as %s, for second copies, at its lowest rate, or to keep its deadline of %v",
			len(nodes), nodes[0], l.getRebuildDeadline()))
	}
	if rebuildStatus.MissingBytes > rebuildStatus.SpareBytes {
		addConditions(api.ConditionRebuildLacksSpace, fmt.Sprintf("the missing copies have %s, and the live nodes can take %s",
			formatBytes(rebuildStatus.MissingBytes), formatBytes(rebuildStatus.SpareBytes)))
	}
	if rebuildStatus.Paused {
		addConditions(api.ConditionRebuildPaused, "the rebuild is paused")
	}
	for _, session := range l.sessions {
		if l.GetNodeName(session.node) != "" {
			conditions = append(conditions, l.listNodeConditions(session)...)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(l.clientExpiries)) {
		conditions = append(conditions, api.ListCertificateConditions(name, l.clientExpiries[name], report.ToTime(l.driver.GetWallTime()))...)
	}
	return conditions
}

// listSplitAlarms reports the silent links for which the detector blames no node.
func (l *Leader) listSplitAlarms() []string {
	const maxListedLinkCount = 9
	links := l.detector.ListUnexplainedLinks()
	if len(links) == 0 {
		return nil
	}
	var names []string
	for _, link := range links[:min(len(links), maxListedLinkCount)] {
		names = append(names, strings.Join(l.GetNodeNames(link[:]), " to "))
	}
	return []string{fmt.Sprintf("%d links between live nodes carry no message (%s), so partitions that span them may refuse writes; "+
		"repair the network", len(links), strings.Join(names, ", "))}
}

// addExpiredCertificates makes check fail if one of the named running processes could not connect again after a stop.
func (l *Leader) addExpiredCertificates(check *api.StopCheck, names []string) {
	for _, name := range names {
		if found := l.listCertificateConditions(name); len(found) > 0 && found[0].Kind == api.ConditionCertificateExpired {
			check.OK, check.ExpiredCertificates = false, append(check.ExpiredCertificates, name)
		}
	}
}

func (l *Leader) listNodeConditions(session *session) []api.Condition {
	name, isDecommissioned := l.GetNodeName(session.node), l.state.GetNode(session.node).Decommissioned
	stats := session.stats
	stats.DiskUnusable = stats.DiskUnusable && session.isLive()
	if !session.isLive() {
		stats.Archive = nil
	}
	conditions := api.ListNodeConditions(name, &stats)
	addCondition := func(kind api.ConditionKind, cause string) {
		conditions = append(conditions, api.NewCondition(kind, name, cause))
	}
	if l.now < session.refusalAlarmUntil {
		addCondition(api.ConditionProcessRefused, session.refusalAlarm)
	}
	if l.isEvidenceOverdue(session) {
		addCondition(api.ConditionEvidenceOverdue,
			"the node sends heartbeats but no evidence, and a recovery waits for it; check its disk, or stop it")
	}
	if l.isReportedImpaired(session) {
		addCondition(api.ConditionNodeImpaired, "the node is impaired: "+l.DescribeImpairment(l.detector.GetVerdict(session.node))+
			"; until that ends, it holds only the roles that no other node can take")
	}
	switch {
	case isDecommissioned:
		return conditions
	case !l.isReportedAlive(session) && session.exit.Error != "" && session.exit.Run == l.getRun(session.node):
		conditions = append(conditions, api.NewExitCondition(name, session.exit.Error))
	case !l.isReportedAlive(session):
		addCondition(api.ConditionNodeDown, "the node is down")
	case l.isDraining(session.node):
		addCondition(api.ConditionNodeDraining, "the node takes no role until it restarts")
	}
	if cause := l.describeMissingHolders(session); cause != "" {
		addCondition(api.ConditionMarkHoldersMissing, cause)
	}
	minFreeBytes := max(stats.TableBytes/lowSpaceDivisor, min(minSpareBytes, int64(l.cluster.Settings.LogSize)))
	switch report := session.report; {
	case !session.isLive() || stats.DiskUnusable || report == nil:
	case slices.Contains(l.listFullNodes(), session.node):
		addCondition(api.ConditionDisksFull, fmt.Sprintf("the disk is full but for a reserve of %s, so its partitions refuse new values; "+
			"delete keys, or add disk space or nodes", formatBytes(report.FreeBytes)))
	case report.FreeBytes < minFreeBytes || stats.UsesReserve:
		addCondition(api.ConditionDiskSpaceLow, fmt.Sprintf("the disk has %s free beside %s of tables; add disk space or nodes",
			formatBytes(report.FreeBytes), formatBytes(stats.TableBytes)))
	}
	return append(conditions, l.listCertificateConditions(name)...)
}

func (l *Leader) listCertificateConditions(name string) []api.Condition {
	return api.ListCertificateConditions(name, l.certificateExpiries[name], report.ToTime(l.driver.GetWallTime()))
}

// describeSpace completes status with the bytes of the copies that are down, and with those that the live nodes can take.
func (l *Leader) describeSpace(status *api.RebuildStatus) {
	for _, session := range l.sessions {
		if l.mayBeTarget(session.node) && session.report != nil {
			status.SpareBytes += rebuild.GetSpareBytes(session.report.FreeBytes, session.stats.TableBytes)
		}
	}
	if l.stateCounts[wire.StateHealthy] == len(l.partitions) {
		return
	}
	liveCounts := make([]uint8, len(l.partitions))
	for _, session := range l.sessions {
		if session.isLive() && !l.state.GetNode(session.node).Decommissioned {
			for _, partition := range session.partitions {
				liveCounts[partition]++
			}
		}
	}
	for partition, liveCount := range liveCounts {
		if liveCount < model.ReplicaCount {
			status.MissingBytes += int64(model.ReplicaCount-liveCount) * l.partitions[partition].rebuild.size
		}
	}
}

// listConditionsOf returns the conditions of the named processes.
func (l *Leader) listConditionsOf(names []string) (conditions []api.Condition) {
	for _, condition := range l.GetStatus().Conditions {
		if slices.Contains(names, condition.Subject) {
			conditions = append(conditions, condition)
		}
	}
	return conditions
}

func formatBytes(count int64) string { return humanize.Bytes(uint64(max(count, 0))) }
