package sim

import "slices"

// MetaImage is a copy of the members' log.
type MetaImage struct{ log []logEntry }

// SnapshotMeta returns the committed log of the members.
func (c *Cluster) SnapshotMeta() MetaImage { return MetaImage{slices.Clone(c.meta.log)} }

// RestoreMeta crashes the leader and gives every member image, which may be of another branch than the present log.
func (c *Cluster) RestoreMeta(image MetaImage) {
	c.DeposeLeader(0)
	c.meta.log = slices.Clone(image.log)
	c.RollBack(len(image.log))
}
