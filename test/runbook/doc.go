// Package runbook tests docs/runbook.md: it runs the commands of each section on a cluster of real processes,
// with a binary that is installed outside the checkout.
package runbook
