// Package damage holds the tests that sweep disk damage over simulated clusters. It has no other code.
//
// By default each sweep runs a seeded sample of its cases. These commands run every case, another sample,
// and one case with its trace:
//
//	go test ./internal/testing/damage -full -v | grep -v -e === -e PASS
//	go test ./internal/testing/damage -seed 7
//	go test ./internal/testing/damage -full -args -trace -v -run 'TestLogEntryAssignments/cases/^1234$'
package damage
