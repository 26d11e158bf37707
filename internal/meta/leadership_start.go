package meta

import "github.com/pinecrest-freight/salvor/internal/model"

// hasBallotBase reports whether the leader may issue ballots. Its base depends on that of the last leadership in the log, so a
// successor is above it only once the log has its first entry.
func (l *Leader) hasBallotBase() bool {
	return l.state.Lineage.IsEmpty() || l.state.Lineage.Last.Stamp == l.stamp
}

// getBallotBase returns a ballot above those of every earlier leadership, and below those of this one. It needs hasBallotBase.
func (l *Leader) getBallotBase() model.Ballot {
	if l.state.Lineage.IsEmpty() {
		return model.GetLegacyBallotBase(l.term + l.state.TermOffset)
	}
	return l.state.Lineage.Last.BallotBase
}

// proposeFirstEntry has the ballot base of a new leader stored.
func (l *Leader) proposeFirstEntry() {
	if !l.hasBallotBase() && !l.halted {
		l.command.Start = &model.LeadershipStart{Kind: model.LeadershipElection}
	}
}

// proposeFirstEpoch starts the first service epoch if next is the first definition with model.LineageVersion.
func (l *Leader) proposeFirstEpoch(next *model.Definition) {
	if previous := l.definition.newest; next.HasVersion(model.LineageVersion) && !previous.HasVersion(model.LineageVersion) {
		l.command.Start = &model.LeadershipStart{Kind: model.LeadershipUpgrade, Epoch: model.NewServiceEpoch(model.ServiceEpoch{}, l.stamp)}
		if previous == nil {
			l.command.Start.Kind = model.LeadershipBootstrap
		}
	}
}

// lineageCursor is what one run is known to have of the lineage.
type lineageCursor struct {
	end    model.Revision
	length int
	// lastBallot is the last one sent, or 0.
	lastBallot model.Ballot
}

func newLineageCursor(disk model.DiskRevisions) lineageCursor {
	return lineageCursor{end: disk.LineageEnd, length: disk.LineageLength}
}

// takeUpdate returns what the run lacks of lineage, or nil.
func (c *lineageCursor) takeUpdate(lineage *model.Lineage) *model.LineageUpdate {
	if c.lastBallot == lineage.Last.LastBallot {
		return nil
	}
	update := lineage.GetUpdate(c.end)
	if int(update.Offset)+1 != c.length {
		update = lineage.GetUpdate(model.Revision{})
	}
	c.end, c.length, c.lastBallot = lineage.GetEnd(), lineage.GetLength(), lineage.Last.LastBallot
	return update
}
