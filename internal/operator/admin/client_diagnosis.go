package admin

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

const streamBufferSize = 256 << 10

// CopyDiagnosis writes the Diagnosis of all partitions to output as the leader encoded it, and returns its IsAllWell.
// leader is Status.Leader.
func (c *Client) CopyDiagnosis(ctx context.Context, leader string, output io.Writer) (isAllWell bool, err error) {
	const emptyPrefix = `{"partitions":[]`
	err = c.streamDiagnosis(ctx, leader, api.Request{}, func(document *bufio.Reader) error {
		prefix, err := document.Peek(len(emptyPrefix))
		if string(prefix) == emptyPrefix { // Only then is the document small.
			var diagnosis api.Diagnosis
			err = json.NewDecoder(io.TeeReader(document, output)).Decode(&diagnosis)
			isAllWell = diagnosis.IsAllWell()
		}
		if err == nil {
			_, err = document.WriteTo(output)
		}
		return err
	})
	return isAllWell, err
}

// DiagnoseBriefly is Diagnose of all partitions without their drop histories, at a fraction of the cost
// (journal/triage.md). leader is Status.Leader.
func (c *Client) DiagnoseBriefly(ctx context.Context, leader string) (*api.Diagnosis, error) {
	diagnosis := api.Diagnosis{Partitions: make([]api.PartitionDiagnosis, 0, c.cluster.Partitions)}
	return &diagnosis, c.streamDiagnosis(ctx, leader, api.Request{Brief: true}, func(document *bufio.Reader) error {
		return jsonv2.UnmarshalRead(document, &diagnosis, jsontext.AllowDuplicateNames(true))
	})
}

// DiagnoseWithTables is DiagnoseBriefly that also has the tables of partitions read. The nodes read only while it is repeated
// with the same lookupID.
func (c *Client) DiagnoseWithTables(ctx context.Context, partitions []model.PartitionID, lookupID uint64) (*api.Diagnosis, error) {
	return callLeader[api.Diagnosis](ctx, c, api.PathDiagnose, api.Request{Brief: true, CheckedPartitions: partitions, LookupID: lookupID})
}

// streamDiagnosis calls read once with the document, which may have tens of megabytes. Only if leader no longer
// answers as the leader does it ask all members, and hold the whole document in memory.
func (c *Client) streamDiagnosis(ctx context.Context, leader string, request api.Request, read func(document *bufio.Reader) error) error {
	streamContext, cancel := context.WithCancel(ctx)
	defer cancel()
	// The timeout ends with the response's header, because a pager may read the document slowly.
	timer := time.AfterFunc(c.RequestTimeout, cancel)
	response, err := c.requestDiagnosis(streamContext, leader, request)
	timer.Stop()
	var document io.Reader
	if err == nil {
		defer response.Body.Close()
		document = response.Body
	}
	if err != nil || response.StatusCode != http.StatusOK {
		body, err := callLeader[json.RawMessage](ctx, c, api.PathDiagnose, request)
		if err != nil {
			return err
		}
		document = bytes.NewReader(append(*body, '\n'))
	}
	if err := read(bufio.NewReaderSize(document, streamBufferSize)); err != nil {
		return fmt.Errorf("read the answer to %s: %w", api.PathDiagnose, err)
	}
	return nil
}

func (c *Client) requestDiagnosis(ctx context.Context, member string, parameters api.Request) (*http.Response, error) {
	cluster := c.GetCluster()
	index, _ := cluster.FindMeta(member) // An unknown name selects the first member, which declines unless it leads.
	body, err := json.Marshal(parameters)
	if err != nil {
		return nil, err
	}
	request, err := c.newRequest(ctx, cluster.Metas[index].AdminAddress, api.PathDiagnose, body)
	if err != nil {
		return nil, err
	}
	return c.transport.RoundTrip(request)
}
