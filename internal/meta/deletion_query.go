package meta

import "github.com/pinecrest-freight/salvor/internal/wire"

// answerDeletionQuery ignores a query for an outdated record. The node repeats it once it has the present one.
func (l *Leader) answerDeletionQuery(session *session, query *wire.DeletionQuery) {
	if int(query.Partition) < len(l.state.Partitions) && l.getRecord(query.Partition).Ballot == query.Ballot {
		partition := &l.state.Partitions[query.Partition]
		l.driver.SendNode(session.connection, &wire.DeletionReply{
			Query: *query, Deletion: partition.FindEarlierDeletion(query.Sequence), PageData: partition.FindKeySetPage(query.PagedID, query.PageIndex),
		})
	}
}
