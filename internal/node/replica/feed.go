package replica

// AnswersReads reports whether the replica is a primary or lone reader whose committed entries clients may see.
func (r *Replica) AnswersReads() bool {
	return r.isServing() && !r.record.IsStopped() && !r.hasUnstoredApproval()
}
