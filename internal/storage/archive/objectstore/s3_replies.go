package objectstore

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// checkedTransport fails a successful reply that does not answer its request, such as a proxy's page. The S3 client would take
// that for an object's content, an empty listing or a stored upload.
type checkedTransport struct{ http.RoundTripper }

func (t checkedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body != nil && request.ContentLength > 0 {
		body := &detachableBody{ReadCloser: request.Body}
		defer body.detachReader()
		request = request.Clone(request.Context())
		request.Body = body
	}
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode >= http.StatusMultipleChoices {
		return response, err
	}
	if err := checkReply(request, response); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

func checkReply(request *http.Request, response *http.Response) error {
	switch requested := strings.TrimPrefix(request.Header.Get("Range"), "bytes="); {
	case requested != "":
		offset, _, _ := strings.Cut(requested, "-")
		returned := response.Header.Get("Content-Range")
		if response.StatusCode != http.StatusPartialContent || returned != "" && !strings.HasPrefix(returned, "bytes "+offset+"-") {
			return fmt.Errorf("expected status 206 with the bytes %s, found status %d with Content-Range %q", requested, response.StatusCode, returned)
		}
		_, err := bufferBody(response) // The client repeats a request only if its round trip fails.
		return err
	case request.Method == http.MethodPut && response.Header.Get("ETag") == "":
		return fmt.Errorf("the reply to an upload has status %d and no ETag", response.StatusCode)
	case request.URL.Query().Has("list-type"):
		return checkListingReply(response)
	}
	return nil
}

// bufferBody replaces the body of response by a copy in memory, and returns that.
func bufferBody(response *http.Response) ([]byte, error) {
	body, err := io.ReadAll(response.Body)
	response.Body.Close()
	response.Body = io.NopCloser(bytes.NewReader(body))
	return body, err
}

func checkListingReply(response *http.Response) error {
	body, err := bufferBody(response)
	if err == nil {
		err = xml.Unmarshal(body, &struct {
			XMLName xml.Name `xml:"ListBucketResult"`
		}{})
	}
	if err != nil {
		return fmt.Errorf("the reply is not an S3 listing: %w", err)
	}
	return nil
}
