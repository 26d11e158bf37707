package triage

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// keyDecoder collects the keys of a JSON value: a string, an object with "key", an array of values, or an object with "keys".
type keyDecoder struct {
	file    KeyFile
	queries []KeyQuery
	// arrayCount counts the arrays that have been decoded.
	arrayCount int
}

func (f KeyFile) parseJSON(content []byte) ([]KeyQuery, error) {
	keys, decoder := &keyDecoder{file: f}, jsontext.NewDecoder(bytes.NewReader(content))
	var err error
	for err == nil && decoder.PeekKind() != 0 {
		err = keys.UnmarshalJSONFrom(decoder)
	}
	if err == nil {
		if _, err = decoder.ReadToken(); errors.Is(err, io.EOF) {
			return keys.queries, nil
		}
	}
	offset := decoder.InputOffset()
	if syntaxErr, isSyntactic := errors.AsType[*jsontext.SyntacticError](err); isSyntactic {
		offset = min(syntaxErr.ByteOffset, int64(len(content)))
	}
	return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(content[:offset], []byte("\n")), err)
}

// UnmarshalJSONFrom implements jsonv2.UnmarshalerFrom.
func (d *keyDecoder) UnmarshalJSONFrom(decoder *jsontext.Decoder) (err error) {
	if decoder.PeekKind() == '[' {
		return d.decodeArray(decoder)
	}
	object := struct {
		keyRecord
		Receipt *keyRecord  `json:"receipt"`
		AtRisk  *bool       `json:"at_risk"`
		Keys    *keyDecoder `json:"keys"`
	}{Keys: d}
	arrayCount, file := d.arrayCount, d.file
	switch decoder.PeekKind() {
	case '"':
		err = jsonv2.UnmarshalDecode(decoder, &object.Key)
	case '{':
		err = jsonv2.UnmarshalDecode(decoder, &object)
	default:
		if err = decoder.SkipValue(); err == nil {
			err = errors.New(`expected a string, or an object with the member "key"`)
		}
	}
	if err != nil || d.arrayCount > arrayCount && object.Key == "" {
		return err
	}
	if object.Receipt != nil {
		object.Ballot, object.Decree = object.Receipt.Ballot, object.Receipt.Decree
	}
	if object.AtRisk != nil {
		file.Escaping = EscapingGo
	}
	query, err := file.newQuery(object.keyRecord)
	d.queries = append(d.queries, query)
	return err
}

func (d *keyDecoder) decodeArray(decoder *jsontext.Decoder) error {
	d.arrayCount++
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != ']' {
		err = d.UnmarshalJSONFrom(decoder)
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return err
}
