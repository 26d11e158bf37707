package api

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Severity tells how soon a condition needs an operator.
type Severity string

// Severities.
const (
	// SeverityCritical: requests are refused, or data is at risk.
	SeverityCritical Severity = "critical"
	// SeverityWarning: a further fault, or time, makes it critical.
	SeverityWarning Severity = "warning"
	// SeverityNotice: an operator has begun something and not ended it, or has left a protection off.
	SeverityNotice Severity = "notice"
)

// ConditionKind names a kind of Condition.
type ConditionKind string

// Condition kinds.
const (
	ConditionNoQuorum            ConditionKind = "no_quorum"
	ConditionMetadataLost        ConditionKind = "metadata_lost"
	ConditionMetadataUnconfirmed ConditionKind = "metadata_unconfirmed"
	ConditionRestorePending      ConditionKind = "restore_pending"
	ConditionPartitionStopped    ConditionKind = "partition_stopped"
	ConditionPartitionsDead      ConditionKind = "partitions_dead"
	ConditionPartitionsDamaged   ConditionKind = "partitions_damaged"
	ConditionPartitionsReadOnly  ConditionKind = "partitions_read_only"
	ConditionNetworkSplit        ConditionKind = "network_split"
	ConditionDisksFull           ConditionKind = "disks_full"
	ConditionEvidenceOverdue     ConditionKind = "evidence_overdue"
	ConditionCertificateExpired  ConditionKind = "certificate_expired"
	ConditionNodeAlarm           ConditionKind = "node_alarm"
	ConditionSyncedWritesLost    ConditionKind = "synced_writes_lost"
	ConditionProcessRefused      ConditionKind = "process_refused"
	ConditionDiskUnusable        ConditionKind = "disk_unusable"
	ConditionMemberDown          ConditionKind = "member_down"
	ConditionNodeDown            ConditionKind = "node_down"
	ConditionNodeImpaired        ConditionKind = "node_impaired"
	ConditionPartitionsDegraded  ConditionKind = "partitions_degraded"
	ConditionDiskSpaceLow        ConditionKind = "disk_space_low"
	ConditionMarkHoldersMissing  ConditionKind = "mark_holders_missing"
	ConditionClockJumped         ConditionKind = "clock_jumped"
	ConditionClockWrong          ConditionKind = "clock_wrong"
	ConditionArchiveUnreadable   ConditionKind = "archive_unreadable"
	ConditionArchiveBehind       ConditionKind = "archive_behind"
	ConditionRebuildHindered     ConditionKind = "rebuild_hindered"
	ConditionRebuildLacksSpace   ConditionKind = "rebuild_lacks_space"
	ConditionCertificateExpires  ConditionKind = "certificate_expires"
	ConditionCredentialFiles     ConditionKind = "credential_files_unusable"
	ConditionQuorumColocated     ConditionKind = "quorum_colocated"
	ConditionNodeDraining        ConditionKind = "node_draining"
	ConditionMarksOff            ConditionKind = "marks_off"
	ConditionRebuildPaused       ConditionKind = "rebuild_paused"
)

// ConditionRule holds what the conditions of one kind share.
type ConditionRule struct {
	Kind     ConditionKind
	Severity Severity
	// isAlarm is false for a condition that another field of Status shows, and that Status.Alarms therefore omits.
	isAlarm bool
	// next is the next command. SUBJECT stands for the condition's subject.
	next string
}

const showNodeLog = "journalctl -u salvor-node@SUBJECT"

// ConditionRules has the rule of every kind, in the order of a status: the most urgent first.
var ConditionRules = []ConditionRule{
	{ConditionNoQuorum, SeverityCritical, true, "salvor diagnose"},
	{ConditionMetadataLost, SeverityCritical, true, "salvor meta rebuild --dry-run"},
	{ConditionMetadataUnconfirmed, SeverityCritical, true, "salvor status --nodes"},
	{ConditionRestorePending, SeverityCritical, true, "salvor restore --help"},
	{ConditionPartitionStopped, SeverityCritical, true, "salvor diagnose"},
	{ConditionPartitionsDead, SeverityCritical, false, "salvor diagnose"},
	{ConditionPartitionsDamaged, SeverityCritical, false, "salvor diagnose"},
	{ConditionPartitionsReadOnly, SeverityCritical, false, "salvor rebuild status"},
	{ConditionNetworkSplit, SeverityCritical, true, "salvor status --nodes"},
	{ConditionDisksFull, SeverityCritical, true, "salvor status --nodes"},
	{ConditionEvidenceOverdue, SeverityCritical, true, showNodeLog},
	{ConditionCertificateExpired, SeverityCritical, true, "salvor issue --help"},
	{ConditionNodeAlarm, SeverityCritical, true, showNodeLog},
	{ConditionSyncedWritesLost, SeverityCritical, true, "salvor ok-to-stop SUBJECT"},
	{ConditionProcessRefused, SeverityCritical, true, showNodeLog},
	{ConditionArchiveUnreadable, SeverityWarning, true, showNodeLog},
	{ConditionDiskUnusable, SeverityWarning, true, showNodeLog},
	{ConditionMemberDown, SeverityWarning, true, "systemctl start salvor-meta@SUBJECT"},
	{ConditionNodeDown, SeverityWarning, false, "systemctl start salvor-node@SUBJECT"},
	{ConditionNodeImpaired, SeverityWarning, true, "salvor ok-to-stop SUBJECT"},
	{ConditionPartitionsDegraded, SeverityWarning, false, "salvor rebuild status"},
	{ConditionDiskSpaceLow, SeverityWarning, true, "salvor rebuild estimate SUBJECT"},
	{ConditionMarkHoldersMissing, SeverityWarning, false, "salvor status --nodes"},
	{ConditionClockJumped, SeverityWarning, true, "salvor clock confirm --help"},
	{ConditionClockWrong, SeverityWarning, true, "timedatectl status"},
	{ConditionArchiveBehind, SeverityWarning, true, "salvor archive status"},
	{ConditionRebuildHindered, SeverityWarning, true, "salvor rebuild status"},
	{ConditionRebuildLacksSpace, SeverityWarning, false, "salvor rebuild estimate"},
	{ConditionCertificateExpires, SeverityWarning, true, "salvor issue --help"},
	{ConditionCredentialFiles, SeverityWarning, true, "salvor authority status"},
	{ConditionQuorumColocated, SeverityWarning, true, "salvor ok-to-stop SUBJECT"},
	{ConditionNodeDraining, SeverityNotice, false, "salvor drain --cancel SUBJECT"},
	{ConditionRebuildPaused, SeverityNotice, false, "salvor rebuild resume"},
	{ConditionMarksOff, SeverityNotice, false, fmt.Sprint("salvor settings set mark_holders=", model.DefaultHolderCount)},
}

// SubjectCluster is the subject of a condition that concerns no single process, rack or zone.
const SubjectCluster = "cluster"

// Condition is one thing that is wrong. Every report of a cluster's health derives from a list of them.
type Condition struct {
	Kind     ConditionKind `json:"kind"`
	Severity Severity      `json:"severity"`
	// Subject names a process, a credential, a rack or a zone, or is SubjectCluster.
	Subject string `json:"subject"`
	Cause   string `json:"cause"`
	// Next is the command to run. One that is not salvor's belongs on the subject's machine.
	Next string `json:"next"`
}

func (k ConditionKind) getRank() int {
	return slices.IndexFunc(ConditionRules, func(rule ConditionRule) bool { return rule.Kind == k })
}

// NewCondition returns a condition with the severity and the next command of kind.
func NewCondition(kind ConditionKind, subject, cause string) Condition {
	rule := ConditionRules[kind.getRank()]
	return Condition{kind, rule.Severity, subject, cause, strings.ReplaceAll(rule.next, "SUBJECT", subject)}
}

// NewExitCondition returns the condition of a node that exitError has ended. Another start may only repeat that.
func NewExitCondition(name, exitError string) Condition {
	condition := NewCondition(ConditionNodeDown, name, "the node is down after an error: "+exitError)
	condition.Next = strings.ReplaceAll(showNodeLog, "SUBJECT", name)
	return condition
}

// IsAlarm reports whether Status.Alarms lists the condition. It does for a kind that only a later program knows.
func (c Condition) IsAlarm() bool {
	rank := c.Kind.getRank()
	return rank < 0 || ConditionRules[rank].isAlarm
}

// String returns the cause, after the subject if that is not the cluster.
func (c Condition) String() string {
	if c.Subject == SubjectCluster {
		return c.Cause
	}
	return c.Subject + ": " + c.Cause
}

// AddConditions adds to Conditions, keeps them in order, and derives Alarms from them.
func (s *Status) AddConditions(conditions ...Condition) {
	s.Conditions, s.Alarms = append(append([]Condition{}, s.Conditions...), conditions...), []string{}
	slices.SortStableFunc(s.Conditions, func(a, b Condition) int { return a.Kind.getRank() - b.Kind.getRank() })
	for _, condition := range s.Conditions {
		if condition.IsAlarm() {
			s.Alarms = append(s.Alarms, condition.String())
		}
	}
}

// AppendFirstAlarm adds the most urgent alarm, if there is one, to the text of a command that waits.
func (s *Status) AppendFirstAlarm(text string) string {
	if len(s.Alarms) == 0 {
		return text
	}
	return text + "; alarm: " + s.Alarms[0]
}

// ListConditions returns a condition for each count that should be 0.
func (c PartitionCounts) ListConditions() (conditions []Condition) {
	addPartitionCount := func(kind ConditionKind, count int, predicate string) {
		if count > 0 {
			cause := fmt.Sprintf("%d of %d partitions %s", count, c.Healthy+c.Degraded+c.ReadOnly+c.Dead, predicate)
			conditions = append(conditions, NewCondition(kind, SubjectCluster, cause))
		}
	}
	addPartitionCount(ConditionPartitionsDead, c.Dead, "serve nothing")
	addPartitionCount(ConditionPartitionsDamaged, c.Damaged, "have a block that no reachable copy can repair")
	addPartitionCount(ConditionPartitionsReadOnly, c.ReadOnly, "refuse writes, for lack of a second usable copy")
	addPartitionCount(ConditionPartitionsDegraded, c.Degraded, "lack their third replica")
	return conditions
}

// ListNodeConditions returns the conditions that the named node knows of itself.
func ListNodeConditions(name string, stats *wire.NodeStats) (conditions []Condition) {
	for _, alarm := range stats.Alarms {
		conditions = append(conditions, NewCondition(ConditionNodeAlarm, name, alarm))
	}
	isExhausted := slices.ContainsFunc(stats.Alarms, func(alarm string) bool { return strings.HasPrefix(alarm, wire.ExhaustionAlarmPrefix) })
	if stats.DiskUnusable && stats.LocalError == "" && !isExhausted {
		conditions = append(conditions, NewCondition(ConditionDiskUnusable, name,
			"the disk is full or stalled, so the node stores no write; free space on it, or replace it"))
	}
	if stats.CredentialFailure != "" {
		conditions = append(conditions, NewCondition(ConditionCredentialFiles, name, stats.CredentialFailure))
	}
	return append(conditions, listArchiveConditions(name, stats.Archive)...)
}

// certificateWarningPeriod is how long before its expiry a certificate is reported.
const certificateWarningPeriod = 30 * 24 * time.Hour

// ListCertificateConditions returns the condition, if any, of the named credential's certificate. A zero expiry is unknown.
func ListCertificateConditions(name string, expiry, now time.Time) []Condition {
	const format = "its certificate %s at %s; issue it again with --replace, and copy the file to what uses it; " +
		"no certificate outlasts the authority, so if the expiry stays, rotate that, starting with `salvor authority add`"
	switch text := expiry.UTC().Format(time.RFC3339); {
	case expiry.IsZero() || expiry.Sub(now) > certificateWarningPeriod:
		return nil
	case expiry.After(now):
		return []Condition{NewCondition(ConditionCertificateExpires, name, fmt.Sprintf(format, "expires", text))}
	default:
		return []Condition{NewCondition(ConditionCertificateExpired, name, fmt.Sprintf(format, "expired", text))}
	}
}
