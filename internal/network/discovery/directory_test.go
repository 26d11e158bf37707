package discovery

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

func newList(epoch uint32, index uint64, names ...string) *model.MemberList {
	list := &model.MemberList{Epoch: model.ServiceEpoch{Number: epoch}, Index: index}
	for _, name := range names {
		list.Members = append(list.Members, config.Meta{Name: name})
	}
	return list
}

func TestListsAreOrderedByEpochAndThenByIndex(t *testing.T) {
	directory := NewDirectory(&config.Cluster{Metas: newList(0, 0, "m0").Members}, nil)
	for _, step := range []struct {
		list     *model.MemberList
		expected string
	}{
		{nil, "m0"}, {newList(1, 9, "m1"), "m1"}, {newList(1, 8, "m2"), "m1"}, {newList(2, 3, "m3"), "m3"},
		{newList(1, 99, "m4"), "m3"}, {newList(3, 1), "m3"}, {newList(4, 1, make([]string, model.MaxMetaCount+1)...), "m3"},
	} {
		directory.UpdateList(step.list)
		require.Equal(t, []config.Meta{{Name: step.expected}}, directory.ListMembers())
	}
}

func TestFollowerOfARemovedMemberEndsUnlessTheFileListsIt(t *testing.T) {
	directory := NewDirectory(&config.Cluster{Metas: newList(0, 0, "m0").Members}, nil)
	ctx, cancel := context.WithCancel(t.Context())
	events := make(chan string, 8)
	go directory.FollowEndpoints(ctx, func(ctx context.Context, member config.Meta) {
		events <- "started " + member.Name
		<-ctx.Done()
		events <- "ended " + member.Name
	})
	require.Equal(t, "started m0", <-events)
	directory.UpdateList(newList(1, 2, "m1"))
	require.Equal(t, "started m1", <-events)
	directory.UpdateList(newList(1, 3, "m2"))
	require.ElementsMatch(t, []string{"ended m1", "started m2"}, []string{<-events, <-events})
	cancel()
	require.ElementsMatch(t, []string{"ended m0", "ended m2"}, []string{<-events, <-events})
}

func TestSearchTakesTheNewestValidAnswer(t *testing.T) {
	cluster := &config.Cluster{}
	addNode := func(handler http.Handler) {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		cluster.Nodes = append(cluster.Nodes, config.Node{Address: server.Listener.Addr().String()})
	}
	for _, list := range []*model.MemberList{nil, newList(1, 5, "m1"), newList(1, 7, "m2")} {
		peer := NewDirectory(&config.Cluster{}, nil)
		peer.UpdateList(list)
		addNode(peer)
	}
	addNode(http.NotFoundHandler())
	addNode(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write([]byte(`{"Epoch": {"Number": 9}, "Members": 3}`))
	}))
	directory := NewDirectory(cluster, nil)
	for range 10 { // A search can time out on an overloaded machine.
		directory.Search(t.Context())
	}
	require.Equal(t, []config.Meta{{Name: "m2"}}, directory.ListMembers())
}
