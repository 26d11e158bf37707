package server

import (
	"encoding/json"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

func listEvents(leader *meta.Leader, request *admin.Request, done func(admin.EventPage, error)) {
	var query admin.EventQuery
	if json.Unmarshal(request.Cursor, &query) != nil {
		done(admin.EventPage{}, errMalformed)
		return
	}
	done(leader.ListEvents(query), nil)
}
