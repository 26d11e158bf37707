//go:build !race

package sockettest

func limitThreads() (restore func()) { return func() {} }
