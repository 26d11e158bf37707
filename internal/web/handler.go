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

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/config"
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/triage"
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
	handleQuery(mux, path+"api/overview", func(request *http.Request) (any, error) { return getOverview(request.Context(), client) })
	handleQuery(mux, path+"api/triage", func(request *http.Request) (any, error) {
		result, err := triage.Run(request.Context(), client, cluster)
		if err != nil {
			return nil, err
		}
		return result.Summary, nil
	})
	handleQuery(mux, path+"api/partition", func(request *http.Request) (any, error) {
		text := request.FormValue("id")
		id, err := strconv.ParseUint(text, 10, 32)
		if err != nil || id >= uint64(cluster.Partitions) {
			return nil, fmt.Errorf("%w %q: expected 0 to %d", errInvalidPartition, text, cluster.Partitions-1)
		}
		return getPartitionDetail(request.Context(), client, proto.PartitionID(id))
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
			admin.WriteJSON(writer, http.StatusBadRequest, admin.Error{Message: err.Error()})
		default:
			admin.WriteJSON(writer, http.StatusBadGateway, admin.Error{Message: err.Error()})
		}
	})
}

type overview struct {
	Status *admin.Status `json:"status"`
	// States has one character for each partition: see stateCodes.
	States string `json:"states"`
}

var stateCodes = map[string]byte{
	proto.StateHealthy.String(): '0', proto.StateDegraded.String(): '1', proto.StateReadOnly.String(): '2', proto.StateDead.String(): '3',
}

func getOverview(ctx context.Context, client *admin.Client) (*overview, error) {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	list, err := client.GetPartitions(ctx)
	if err != nil {
		return nil, err
	}
	states := make([]byte, len(list.Partitions))
	for index, partition := range list.Partitions {
		states[index] = stateCodes[partition.State]
	}
	return &overview{status, string(states)}, nil
}

type partitionDetail struct {
	*admin.Diagnosis
	Events []admin.Event `json:"events"`
}

func getPartitionDetail(ctx context.Context, client *admin.Client, partition proto.PartitionID) (*partitionDetail, error) {
	diagnosis, err := client.Diagnose(ctx, &partition)
	if err != nil {
		return nil, err
	}
	history, err := client.GetHistory(ctx, partition)
	if err != nil {
		return nil, err
	}
	return &partitionDetail{diagnosis, history.Events}, nil
}
