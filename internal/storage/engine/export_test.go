package engine

import "github.com/pinecrest-freight/salvor/internal/model"

func (e *Engine) SwapCompactionInputs(partition model.PartitionID, files []model.TableFile) (previous []model.TableFile) {
	p := e.getPartition(partition)
	previous, p.compactionInputs = p.compactionInputs, files
	return previous
}
