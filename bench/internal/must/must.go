// Package must ends a benchmark at an error, after which its measurement would be void.
package must

import "log"

// Succeed ends the process unless err is nil.
func Succeed(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Get returns result, or ends the process unless err is nil.
func Get[Result any](result Result, err error) Result {
	Succeed(err)
	return result
}
