// Package clients runs the cluster clients of four Redis libraries, with their default settings, against real processes:
// through crashes, and through changes of the credentials.
//
// testdata/install fetches the pinned libraries. Each library runs behind a driver, which reads "SET KEY VALUE" or
// "GET KEY" on each line of its input, and answers with "+RESULT" or "-ERROR".
package clients
