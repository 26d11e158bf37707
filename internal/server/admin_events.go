package server

import (
	"encoding/json"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
)

func listEvents(leader *meta.Leader, request *api.Request, done func(api.EventPage, error)) {
	var query api.EventQuery
	if json.Unmarshal(request.Cursor, &query) != nil {
		done(api.EventPage{}, errMalformed)
		return
	}
	done(leader.ListEvents(query), nil)
}
