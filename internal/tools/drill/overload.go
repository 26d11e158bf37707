package drill

import (
	"crypto/rand"
	"fmt"

	"github.com/pinecrest-freight/salvor/client"
)

// overloadKeyCount is small, so that the writes of an overload exceed the limits of a few primaries.
const overloadKeyCount = 2

type overloadStep struct {
	Writes int `yaml:"writes"`
}

func (s *overloadStep) validate() error { return checkAtLeast("writes", s.Writes, 1) }

// startOverload submits writes of the maximum size at once, to keys outside the history, and does not wait for them.
func (d *drill) startOverload(overload *overloadStep) {
	value := make([]byte, client.MaxValueSize)
	_, _ = rand.Read(value) // It cannot fail.
	for index := range overload.Writes {
		key := fmt.Append(nil, "overload:", index%overloadKeyCount)
		d.probeClient.Submit(client.Request{Operation: client.OperationSet, Key: key, Value: value}, func(client.Result) {})
	}
}
