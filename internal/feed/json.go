package feed

import (
	"encoding/base64"
	"encoding/json"
	"math"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// AppendJSON appends the event as one JSON object without a line break.
func (e *Event) AppendJSON(line []byte) []byte {
	line = append(append(append(line, `{"operation":"`...), e.Operation...), `","key":`...)
	if e.Operation == OperationGap || e.Operation == OperationLoss {
		return append(e.appendNotice(append(line, "null"...)), '}')
	}
	line = appendBytes(line, e.Key)
	if e.Operation != OperationDelete {
		line = e.appendValue(line)
	}
	line = strconv.AppendInt(append(line, `,"partition":`...), int64(e.Partition), 10)
	line = strconv.AppendUint(append(line, `,"ballot":`...), e.Ballot, 10)
	line = strconv.AppendUint(append(line, `,"decree":`...), e.Decree, 10)
	if e.RemainingCount > 0 {
		line = strconv.AppendInt(append(line, `,"remaining":`...), int64(e.RemainingCount), 10)
	}
	return append(e.Time.UTC().AppendFormat(append(line, `,"time":"`...), time.RFC3339Nano), `"}`...)
}

func (e *Event) appendNotice(line []byte) []byte {
	line = strconv.AppendInt(append(line, `,"partition":`...), int64(e.Partition), 10)
	if e.Cause != "" {
		line = append(append(append(line, `,"cause":"`...), e.Cause...), '"')
	}
	if e.FirstDecree == 0 {
		line = append(line, `,"key_ranges":[`...)
		for _, keys := range e.KeyRanges {
			line = appendBytes(append(appendBytes(append(line, `{"start":`...), keys.Start), `,"end":`...), keys.End)
			line = append(line, "},"...)
		}
		return closeArray(line)
	}
	line = strconv.AppendUint(append(line, `,"first_decree":`...), e.FirstDecree, 10)
	line = strconv.AppendUint(append(line, `,"last_decree":`...), e.LastDecree, 10)
	if e.DeliveredThrough != 0 {
		line = strconv.AppendUint(append(line, `,"delivered_through":`...), e.DeliveredThrough, 10)
	}
	return line
}

func (e *Event) appendValue(line []byte) []byte {
	line = append(append(append(line, `,"type":"`...), e.Type...), `","value":`...)
	if e.Type == "string" {
		line = appendBytes(line, e.Value)
	} else {
		line = e.appendElements(line, false)
		if e.Type == "list" {
			line = strconv.AppendInt(append(line, `,"head":`...), e.Head, 10)
		} else if e.Operation == OperationUpdate {
			line = e.appendElements(append(line, `,"removed":`...), true)
		}
		line = strconv.AppendInt(append(line, `,"length":`...), e.Length, 10)
	}
	if !e.ExpiresAt.IsZero() {
		line = strconv.AppendInt(append(line, `,"expires_at_ms":`...), e.ExpiresAt.UnixMilli(), 10)
	}
	return line
}

func (e *Event) appendElements(line []byte, isDeleted bool) []byte {
	line = append(line, '[')
	for index := range e.Elements {
		if element := &e.Elements[index]; element.IsDeleted == isDeleted {
			line = append(e.appendElement(line, element), ',')
		}
	}
	return closeArray(line)
}

func (e *Event) appendElement(line []byte, element *wire.FeedElement) []byte {
	switch {
	case element.IsDeleted || e.Type == "set":
		return appendBytes(line, element.Name)
	case e.Type == "list" && e.Operation == OperationSet:
		return appendBytes(line, element.Value)
	case e.Type == "list":
		line = appendBytes(append(strconv.AppendInt(append(line, '['), element.Position, 10), ','), element.Value)
	case e.Type == "hash":
		line = appendBytes(append(appendBytes(append(line, '['), element.Name), ','), element.Value)
	default:
		line = appendScore(append(appendBytes(append(line, '['), element.Name), ','), element.Score)
	}
	return append(line, ']')
}

// closeArray takes an open array in which a comma follows each element.
func closeArray(line []byte) []byte {
	if line[len(line)-1] == ',' {
		line = line[:len(line)-1]
	}
	return append(line, ']')
}

func appendScore(line []byte, score float64) []byte {
	switch {
	case math.IsInf(score, 1):
		return append(line, `"inf"`...)
	case math.IsInf(score, -1):
		return append(line, `"-inf"`...)
	default:
		return strconv.AppendFloat(line, score, 'g', -1, 64)
	}
}

// appendBytes appends a JSON string for valid UTF-8, and otherwise an object with the Base64 of data.
func appendBytes(line, data []byte) []byte {
	if !utf8.Valid(data) {
		return append(base64.StdEncoding.AppendEncode(append(line, `{"base64":"`...), data), `"}`...)
	}
	encoded, _ := json.Marshal(string(data)) // It cannot fail for a string.
	return append(line, encoded...)
}
