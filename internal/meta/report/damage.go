package report

import (
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// AddTableVerification completes loss, the report of decision or nil. The approval of a contradiction changes no data.
func AddTableVerification(loss *api.Loss, decision *recovery.Decision) {
	if loss != nil && !decision.Loss.IsContradiction() {
		loss.Tables = &api.TableVerification{
			State: string(decision.TableState), TotalBytes: decision.Tables.TotalBytes, VerifiedBytes: decision.Tables.VerifiedBytes,
		}
	}
}

// AddDamage adds the lost blocks and the damaged entries of survivors to the result of a scrub.
func (r Reporter) AddDamage(state *api.TaskState, survivors []recovery.Survivor) {
	for _, survivor := range survivors {
		location := api.CopyLocation{Partition: survivor.Partition, Node: r.source.GetNodeName(survivor.Member.Node)}
		for _, block := range survivor.LostBlocks {
			state.LostBlocks = append(state.LostBlocks, api.LostBlock{CopyLocation: location, KeyRange: describeBlock(block)})
		}
		for _, span := range survivor.Spans {
			if span.Damaged {
				state.DamagedEntries = append(state.DamagedEntries, api.DamagedEntries{
					CopyLocation: location, DecreeRange: model.DecreeRange{First: span.First, Last: span.Last.Decree},
				})
			}
		}
	}
}

func describeBlock(block model.LostBlock) api.KeyRange {
	return api.KeyRange{Start: block.Keys.Start, End: block.Keys.End, File: block.File.FormatName(), Block: block.Block}
}
