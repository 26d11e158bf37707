// Package runbook runs each section of docs/rehearsals.md on a cluster of real processes, with a binary that is installed
// outside the checkout, and checks that the rehearsals cover the commands of docs/runbook.md and docs/operations.md.
package runbook
