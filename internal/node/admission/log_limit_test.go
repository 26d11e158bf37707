package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLogLimit(t *testing.T) {
	const timeout, megabyte = 4 * time.Second, 1 << 20
	for name, test := range map[string]struct {
		// The last commit of one megabyte took commitDuration, and ended age ago.
		commitDuration, age, commitWait time.Duration
		backlog                         int64
		lacksSpare, isAdmitted          bool
	}{
		"a burst on a fast disk":      {commitDuration: 200 * time.Millisecond, backlog: 64 * megabyte, lacksSpare: true, isAdmitted: true},
		"a short stall":               {commitWait: 400 * time.Millisecond, backlog: 64 * megabyte, isAdmitted: true},
		"a long stall":                {commitWait: 600 * time.Millisecond, backlog: megabyte},
		"a long stall with few bytes": {commitWait: time.Minute, backlog: minLogBacklog, isAdmitted: true},
		"an eighth of the timeout":    {commitDuration: 500 * time.Millisecond, backlog: megabyte, isAdmitted: true},
		"more than that":              {commitDuration: 500 * time.Millisecond, backlog: megabyte + 1},
		"a slow disk without a spare": {commitDuration: 500 * time.Millisecond, backlog: megabyte, lacksSpare: true},
		"a disk that was slow":        {commitDuration: time.Second, age: congestionLifetime, backlog: 64 * megabyte, isAdmitted: true},
	} {
		var limit LogLimit
		limit.AddRecord(1, megabyte)
		limit.AddRecord(2, test.backlog)
		limit.CommitRecords(1, test.commitDuration, time.Hour)
		isAdmitted := limit.AdmitWrite(timeout, test.commitWait, time.Hour+test.age, func() bool { return !test.lacksSpare })
		require.Equal(t, test.isAdmitted, isAdmitted, name)
	}
}
