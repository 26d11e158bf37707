// Package promises checks Salvor's documented promises from outside. It uses only the salvor binary and raw RESP,
// and imports no other package of this module, so it shares no code with the product or with its history checker.
//
//	go test ./test/promises -duration 1ms -clusters 8 -timeout 0 -v
//
// Every scenario runs once in each recovery mode, on a fresh local cluster under load, and passes repeat until
// -duration has elapsed. -short selects the scenarios that CI runs. A failed scenario leaves its record and process logs
// under -output-directory. Without -duration only the unit tests of the checker run. The upgrade scenarios also need
// -previous-binary. journal/promise-check.md maps promises to checks.
package promises
