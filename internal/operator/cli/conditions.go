package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// printConditions prints the conditions of each kind, and the next command of its first.
func printConditions(output io.Writer, conditions []api.Condition, suggest suggester) {
	for len(conditions) > 0 {
		first := conditions[0]
		count := slices.IndexFunc(conditions, func(other api.Condition) bool {
			return other.Kind != first.Kind || other.Kind == api.ConditionNodeDown && other.Cause != first.Cause
		})
		if count < 0 {
			count = len(conditions)
		}
		if first.IsAlarm() {
			printRows(output, conditions[:count], maxListedRows, func(alarm api.Condition) string { return "ALARM: " + alarm.String() })
		} else {
			summary := first
			if count > 1 {
				summary.Subject += fmt.Sprintf(" and %d more", count-1)
			}
			fmt.Fprintf(output, "%s: %s\n", strings.ToUpper(string(first.Severity)), summary)
		}
		if arguments, isOwn := strings.CutPrefix(first.Next, "salvor "); isOwn {
			first.Next = suggest.formatCommand("%s", arguments)
		}
		fmt.Fprintf(output, "  Next: %s\n", first.Next)
		conditions = conditions[count:]
	}
}

// printAlarmSummary prints at most one line about the alarms among conditions.
func printAlarmSummary(output io.Writer, conditions []api.Condition, suggest suggester) {
	alarms := slices.DeleteFunc(slices.Clone(conditions), func(condition api.Condition) bool {
		return !condition.IsAlarm() || condition.Kind == api.ConditionNoQuorum
	})
	if len(alarms) > 0 {
		fmt.Fprintf(output, "ALARM: %s (1 of %d; see %s)\n", alarms[0], len(alarms), suggest.formatCommand("status"))
	}
}
