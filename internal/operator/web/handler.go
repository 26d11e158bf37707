// Package web serves a read-only page about one cluster. The page is embedded, loads nothing from another
// origin, and reads the cluster through an admin.Client.
package web

import (
	"context"
	"crypto/rand"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/operator/observer"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

//go:embed page
var embeddedFiles embed.FS

var errInvalidPartition = errors.New("invalid partition")

// NewHandler returns the handler of the page, and the random path under which it answers. The path keeps the
// machine's other users from reading the cluster with client's credentials.
func NewHandler(client *admin.Client, cluster *config.Cluster) (handler http.Handler, path string) {
	path = "/" + rand.Text() + "/"
	page, _ := fs.Sub(embeddedFiles, "page") // The name is valid.
	mux := http.NewServeMux()
	mux.Handle("GET "+path, http.StripPrefix(path, http.FileServerFS(page)))
	watcher := observer.Observer{Client: client, Cluster: cluster}
	handleQuery(mux, path+"api/overview", func(request *http.Request) (any, error) { return getOverview(request.Context(), watcher) })
	handleQuery(mux, path+"api/triage", func(request *http.Request) (any, error) { return getTriage(request.Context(), watcher) })
	handleQuery(mux, path+"api/partition", func(request *http.Request) (any, error) {
		text := request.FormValue("id")
		id, err := strconv.ParseUint(text, 10, 32)
		if err != nil || id >= uint64(cluster.Partitions) {
			return nil, fmt.Errorf("%w %q: expected 0 to %d", errInvalidPartition, text, cluster.Partitions-1)
		}
		return getPartitionDetail(request.Context(), watcher, model.PartitionID(id))
	})
	return restrictToLoopbackHost(mux), path
}

const contentSecurityPolicy = "default-src 'self'; img-src data:; frame-ancestors 'none'; require-trusted-types-for 'script'"

// restrictToLoopbackHost refuses a Host header that another site could resolve to this machine. Any port is
// accepted, because a forwarded port may differ.
func restrictToLoopbackHost(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if host := (&url.URL{Host: request.Host}).Hostname(); !slices.Contains([]string{"127.0.0.1", "::1", "localhost"}, host) {
			http.Error(writer, "the Host header must be 127.0.0.1, [::1] or localhost", http.StatusForbidden)
			return
		}
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(writer, request)
	})
}

func handleQuery(mux *http.ServeMux, path string, query func(*http.Request) (any, error)) {
	mux.HandleFunc("GET "+path, func(writer http.ResponseWriter, request *http.Request) {
		result, err := query(request)
		switch {
		case err == nil:
			admin.WriteJSON(writer, http.StatusOK, result)
		case errors.Is(err, errInvalidPartition):
			admin.WriteJSON(writer, http.StatusBadRequest, api.Error{Message: err.Error()})
		default:
			admin.WriteJSON(writer, http.StatusBadGateway, api.Error{Message: err.Error()})
		}
	})
}

type overview struct {
	Status *api.Status `json:"status"`
	// States has one character for each partition: see stateCodes and damagedCode.
	States string `json:"states"`
}

// damagedCode replaces the code of a partition that serves, and has a lost block.
const damagedCode = '3'

var stateCodes = map[string]byte{
	wire.StateHealthy.String(): '0', wire.StateDegraded.String(): '1', wire.StateReadOnly.String(): '2', wire.StateDead.String(): '4',
}

// observeCluster fails as soon as no process answers, because the page repeats its requests.
func observeCluster(ctx context.Context, watcher observer.Observer, partition *model.PartitionID) (*observer.Observation, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watcher.OnSilence = func(advice string) { cancel(errors.New("no process answers, and there is " + advice)) }
	return watcher.Observe(ctx, partition)
}

func getOverview(ctx context.Context, watcher observer.Observer) (*overview, error) {
	observation, err := observeCluster(ctx, watcher, nil)
	if err != nil {
		return nil, err
	}
	list, err := observation.GetPartitions(ctx)
	if err != nil {
		return nil, err
	}
	states := make([]byte, len(list.Partitions))
	for index, partition := range list.Partitions {
		states[index] = stateCodes[partition.State]
		if partition.Damaged {
			states[index] = max(states[index], damagedCode)
		}
	}
	return &overview{observation.Status, string(states)}, nil
}
