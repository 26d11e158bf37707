package model

import "slices"

//msgp:vartuple Copy LeaseHolder Record

// Role is what the metadata service allows one run of one node to do with its copy (I3).
type Role uint8

// Roles.
const (
	// RoleNone marks a former copy. It only donates data.
	RoleNone Role = iota
	RolePrimary
	RoleBackup
	RoleLearner
	// RoleAssembler brings its copy to the sealed position.
	RoleAssembler
	// RoleReader is the lone reader of a sealed partition.
	RoleReader
	// RoleRetired deletes its copy.
	RoleRetired
)

// IsMember reports whether the role belongs to the write set.
func (r Role) IsMember() bool { return r == RolePrimary || r == RoleBackup }

// IsServer reports whether the role answers clients.
func (r Role) IsServer() bool { return r == RolePrimary || r == RoleReader }

// Copy is a node that holds, or is to hold, data of a partition.
type Copy struct {
	Node NodeID
	Role Role
	// Run is the only run of Node that holds Role, and Generation is that run's.
	Run        RunID
	Generation Generation
	// Since is the epoch of the grant. A learner keeps it when it joins the write set.
	Since Epoch
	// Leaving is set for a backup that gives way to a copy in a better location.
	Leaving bool
	// Second is set for an assembler that may become the partition's second copy, ahead of other new ones.
	Second bool
}

// GetMember returns the disk that was granted the role.
func (c *Copy) GetMember() Member { return Member{Node: c.Node, Generation: c.Generation} }

// LeaseHolder is a former primary or lone reader that may still serve reads under its lease.
type LeaseHolder struct {
	Member Member
	Run    RunID
	// Unfenced is set when no member of its write set was fenced, so it may serve until its isolation timeout.
	Unfenced bool
}

// Record is the durable configuration of a partition. A stored Record is immutable.
type Record struct {
	Partition PartitionID
	Epoch     Epoch
	// Revision is the Raft entry that stored this epoch, or that last changed DecreeLimit within it.
	Revision Revision
	// Ballot is the primary's ballot while the record is open, and the last fence while it is sealed.
	Ballot Ballot
	// Sealed is set while the last element of Seals ends the history.
	Sealed bool
	// Seals lists the seals that still clip a log, oldest first. It is never empty.
	Seals []Seal
	// WriteSet is the last write set. It is a subset of the replicas that prepared each write (I2).
	WriteSet []Member
	// Copies lists the nodes with data, in order of preference for the primary role.
	Copies []Copy
	// DecreeLimit is the highest decree that the primary may assign (I4).
	DecreeLimit Decree
	// LostThrough is the last decree of the newest approved loss. New decrees start above it.
	LostThrough  Decree
	LeaseHolders []LeaseHolder
	// AcceptedBlocks lists the lost blocks whose loss an operator approved, in the order of LostBlock.Compare.
	AcceptedBlocks []LostBlock
	// Rebuilt is set for an open record that was taken from a replica, and so may miss the last changes.
	Rebuilt bool
	// CopyingSince is the start of the rebuild deadline in Unix nanoseconds, or 0 without a learner or assembler.
	CopyingSince int64
	// Verification is the epoch at which the members were asked to read their copies from their devices, or 0. No
	// former copy is retired before all have.
	Verification Epoch
	// Deletions lists, oldest first, the approved blocks whose keys are absent.
	Deletions []Deletion
	// Contradictions lists, oldest first, the newest findings of committed entries that the history lacks.
	Contradictions []Contradiction
	// VerificationFiles, unless it is empty, limits Verification to these tables. It is sorted.
	VerificationFiles []FileID
	// UnfencedPrimary is the former primary while the record is sealed, by a remote mark or an approval, on at most one restarted member.
	UnfencedPrimary *LeaseHolder
	// LostEntries lists the newest approved decrees that the history keeps as an EntryLost.
	LostEntries []DecreeRange
	// FailoversSince, if nonzero, is a ballot after which a witness that never stopped has decided every seal.
	FailoversSince Ballot
	FormerRuns     RetiredList
	// AwaitsArchive forbids the deletion of AcceptedBlocks unless the archive has answered the primary.
	AwaitsArchive bool
	// DiskProofs lists, oldest first, the seals that remote marks may yet refute.
	DiskProofs []DiskProof
	// Adopted is the revision of the foreign record that a forced rebuild has kept for lack of another, or nil. A copy with that
	// record is not foreign.
	Adopted *Revision
	// OmittedBallots has, for each forced rebuild, the ballots between the record that it kept and its own. The history lacks
	// their writes, and a copy whose record has one is foreign.
	OmittedBallots BallotRanges
	// ReportStart, if nonzero, is at or above the first decree of a suspended record's loss report: another branch may have
	// acknowledged other writes from there on.
	ReportStart Decree
	// StagedKeySets counts the stored pages of a deletion that is not in Deletions yet, or is nil.
	StagedKeySets *PagedKeySets
	// MissedSeals has at most one element for each copy outside the write set.
	MissedSeals []MissedSeal
	// ReturnedEnds has Last of the newest contradictions with IsCovered, which the history has stored.
	ReturnedEnds []Position
	// ProvenEnds lists the newest ones, oldest first.
	ProvenEnds []ProvenEnd
}

// FindCopy returns node's element of Copies, or nil.
func (r *Record) FindCopy(node NodeID) *Copy {
	for index := range r.Copies {
		if r.Copies[index].Node == node {
			return &r.Copies[index]
		}
	}
	return nil
}

// FindServer returns the copy of the primary or the lone reader, or nil.
func (r *Record) FindServer() *Copy {
	for index := range r.Copies {
		if r.Copies[index].Role.IsServer() {
			return &r.Copies[index]
		}
	}
	return nil
}

// IsSuspended reports whether a forced rebuild has stored the record. It is open, and its write set has generation 0, which is
// no disk's, so the partition has no witness.
func (r *Record) IsSuspended() bool {
	return r.Rebuilt && !slices.ContainsFunc(r.WriteSet, func(member Member) bool { return member.Generation != 0 })
}

// IsAccepted reports whether an operator approved the loss of block.
func (r *Record) IsAccepted(block LostBlock) bool { return block.IsIn(r.AcceptedBlocks) }

// NeedsAllMembers reports whether the partition would refuse every write without any one member of its write set.
func (r *Record) NeedsAllMembers() bool { return len(r.WriteSet) < ReplicaCount }
