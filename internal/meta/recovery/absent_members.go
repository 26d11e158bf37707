package recovery

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// ListAbsentMembers returns, in order, the nodes from which the partition may have continued after record, and whose copies are not
// among survivors. One suffices for that, together with a new copy.
func ListAbsentMembers(record *model.Record, survivors []Survivor) (absent []model.NodeID) {
	members := slices.Clone(record.WriteSet)
	for _, holder := range record.Copies {
		if record.Sealed && (holder.Role == model.RoleReader || holder.Role == model.RoleAssembler) {
			members = append(members, holder.GetMember())
		}
	}
	for _, member := range members {
		if !slices.ContainsFunc(survivors, func(survivor Survivor) bool { return survivor.Member == member }) {
			absent = append(absent, member.Node)
		}
	}
	slices.Sort(absent)
	return slices.Compact(absent)
}
