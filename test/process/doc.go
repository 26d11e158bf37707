// Package process tests what only real processes show: descriptor limits, pauses and crashes.
package process
