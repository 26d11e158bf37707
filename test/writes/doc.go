// Package writes tests exactly-once writes and their deadlines on real processes.
package writes
