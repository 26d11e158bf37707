// Package knownbug marks the symptom of an open bug as an expected failure. The mark covers one observation, so every
// other assertion of the test still applies. docs/known-issues.md lists the open bugs by row.
package knownbug

import "testing"

// ExpectSymptom marks a bug that shows in every run. It fails the test unless isObserved, so a fix must remove the mark.
func ExpectSymptom(t testing.TB, row int, isObserved bool, description string) {
	t.Helper()
	if !isObserved {
		t.Errorf("unexpected pass: known bug %d did not show (%s); if it is fixed, assert the correct outcome and remove the known issue", row, description)
	}
	AllowSymptom(t, row, isObserved, description)
}

// AllowSymptom marks a bug that shows only in some runs.
func AllowSymptom(t testing.TB, row int, isObserved bool, description string) {
	t.Helper()
	if isObserved {
		t.Logf("expected failure: known bug %d: %s", row, description)
	}
}
