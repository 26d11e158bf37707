package planner

import "github.com/pinecrest-freight/salvor/internal/model"

// A server uploads under one ballot for any length of time, so an ArchiveAnswer can be older than the archive.

// trackServer takes the run that serves the partition, or 0. It discards the ArchiveAnswer when an earlier server has ended.
func (p *Progress) trackServer(run model.RunID) {
	if p.serverRun != 0 && p.serverRun != run {
		p.archive = nil
	}
	p.serverRun = run
}

// requestCurrentArchiveAnswer reports whether an approval must wait for a new read, which it then requests. A server that only seemed
// to be dead may have uploaded since the last one. The report of an error warns of that, and its read can take minutes.
func (p *Planner) requestCurrentArchiveAnswer(record *model.Record) bool {
	answer := p.GetArchiveAnswer(record)
	if !p.Definition.HasArchive(record) || answer == nil || answer.Error != "" {
		return false
	}
	receivedAt := answer.expiresAt - answer.lifetime
	isOutdated := p.Now >= receivedAt+minAnswerLifetime
	p.actions.ReadsArchive = p.actions.ReadsArchive || isOutdated
	return isOutdated
}
