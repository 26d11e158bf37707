package admin

import (
	"context"
	"encoding/json"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// ListEvents returns all pages of the events at or after since, as one page.
func (c *Client) ListEvents(ctx context.Context, since time.Time) (*api.EventPage, error) {
	return c.QueryEvents(ctx, api.EventQuery{Since: since})
}

// QueryEvents returns all pages of query, as one page.
func (c *Client) QueryEvents(ctx context.Context, query api.EventQuery) (*api.EventPage, error) {
	all := &api.EventPage{NextPartition: new(model.PartitionID)}
	for all.NextPartition != nil {
		query.FirstPartition = *all.NextPartition
		cursor, err := json.Marshal(query)
		if err != nil {
			return nil, err
		}
		page, err := callLeader[api.EventPage](ctx, c, api.PathEvents, api.Request{Cursor: cursor})
		if err != nil {
			return nil, err
		}
		all.Groups = append(all.Groups, page.Groups...)
		all.Approvals = append(all.Approvals, page.Approvals...)
		all.MissingReports = append(all.MissingReports, page.MissingReports...)
		all.Restores = append(all.Restores, page.Restores...)
		all.Seals = append(all.Seals, page.Seals...)
		all.NextPartition = page.NextPartition
	}
	return all, nil
}
