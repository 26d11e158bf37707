package credentials

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxEncodedLimitsSize keeps a password below the size limit of a RESP argument.
const maxEncodedLimitsSize = 2 << 10

// Limits restricts a password or a client certificate. A nil *Limits permits everything.
//
// The credential itself carries its Limits, in a form that a program without them does not accept (journal/limited-credentials.md).
type Limits struct {
	// prefixes is sorted. It holds the empty prefix if every key is permitted.
	prefixes   [][]byte
	isReadOnly bool
}

// EncodeLimits returns "ro" or "rw", followed by a period and the URL-safe Base64 of each prefix. It returns "" without a limit.
func EncodeLimits(prefixes []string, isReadOnly bool) (string, error) {
	encoded := "rw"
	if isReadOnly {
		encoded = "ro"
	} else if len(prefixes) == 0 {
		return "", nil
	}
	for _, prefix := range prefixes {
		if prefix == "" {
			return "", errors.New("a prefix is empty, and would permit every key")
		}
		encoded += "." + base64.RawURLEncoding.EncodeToString([]byte(prefix))
	}
	if len(encoded) > maxEncodedLimitsSize {
		return "", fmt.Errorf("the encoded prefixes have %d bytes, limit is %d", len(encoded), maxEncodedLimitsSize)
	}
	return encoded, nil
}

// DecodeLimits reverses EncodeLimits. Malformed text permits no key.
func DecodeLimits(encoded string) *Limits {
	if encoded == "" {
		return nil
	}
	mode, prefixes, _ := strings.Cut(encoded, ".")
	limits := &Limits{isReadOnly: mode != "rw"}
	for field := range strings.SplitSeq(prefixes, ".") {
		prefix, err := base64.RawURLEncoding.DecodeString(field)
		if err != nil || mode != "ro" && mode != "rw" || len(prefix) == 0 && encoded != "ro" {
			return &Limits{isReadOnly: true}
		}
		limits.prefixes = append(limits.prefixes, prefix)
	}
	slices.SortFunc(limits.prefixes, bytes.Compare)
	return limits
}

func (l *Limits) String() string {
	return fmt.Sprintf("prefixes %q, read-only: %t", l.prefixes, l.isReadOnly)
}

func (l *Limits) permitsKey(key []byte) bool {
	return l == nil || slices.ContainsFunc(l.prefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
}

// CheckAccess returns an error unless the credential may read key or, with isWrite, change it.
func (l *Limits) CheckAccess(key []byte, isWrite bool) error {
	switch {
	case l != nil && isWrite && l.isReadOnly:
		return errors.New("the credential is read-only")
	case !l.permitsKey(key):
		return fmt.Errorf("the credential permits only keys that begin with one of %q", l.prefixes)
	}
	return nil
}

// SeekKey returns the first permitted key from key on, or key and false if there is none.
func (l *Limits) SeekKey(key []byte) (next []byte, exists bool) {
	if l.permitsKey(key) {
		return key, true
	}
	if index, _ := slices.BinarySearchFunc(l.prefixes, key, bytes.Compare); index < len(l.prefixes) {
		return l.prefixes[index], true
	}
	return key, false
}

// FilterScanPage removes the keys that are not permitted from the response to a scan, the key at which it resumes included.
func (l *Limits) FilterScanPage(page *wire.Response) {
	if l == nil {
		return
	}
	page.Keys = slices.DeleteFunc(page.Keys, func(key []byte) bool { return !l.permitsKey(key) })
	if page.Found {
		page.Value, page.Found = l.SeekKey(page.Value)
	}
	if !page.Found {
		page.Value = nil
	}
}

// FilterExportPage removes the records of the keys that are not permitted from the response to an export.
func (l *Limits) FilterExportPage(response *wire.Response) {
	var page wire.ExportPage
	if model.Decode(response.Value, &page) != nil {
		response.Value = nil
		return
	}
	var permitted []byte
	for operation, err := range model.IterateOperations(page.Records) {
		if err == nil && l.permitsKey(model.GetOwner(operation.Key)) {
			permitted = operation.Append(permitted, nil)
		}
	}
	page.Records = permitted
	response.Value = model.Append(nil, &page)
}
