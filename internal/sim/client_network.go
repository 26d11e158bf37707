package sim

import (
	"github.com/pinecrest-freight/salvor/internal/proto"
)

func (r *nodeRun) IsCongested(uint64) bool { return false }

func (r *nodeRun) SendClient(_ uint64, message proto.Message) {
	for _, response := range copyMessage(message).(*proto.ResponseBatch).Responses {
		r.cluster.handleResponse(response)
	}
}
