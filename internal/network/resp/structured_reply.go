package resp

import (
	"fmt"

	"github.com/tidwall/redcon"
)

// mapReply holds keys and values in turn. RESP2 sends it as an array.
type mapReply []any

// appendStructure encodes a reply that may hold arrays and maps, in the RESP version protocol.
func appendStructure(output []byte, reply any, protocol int) []byte {
	switch reply := reply.(type) {
	case int:
		return redcon.AppendInt(output, int64(reply))
	case []any:
		return appendElements(redcon.AppendArray(output, len(reply)), reply, protocol)
	case [][]any:
		return appendElements(redcon.AppendArray(output, len(reply)), reply, protocol)
	case mapReply:
		if protocol == 3 {
			return appendElements(fmt.Appendf(output, "%%%d\r\n", len(reply)/2), reply, protocol)
		}
		return appendStructure(output, []any(reply), protocol)
	case nil:
		if protocol == 3 {
			return append(output, "_\r\n"...)
		}
	}
	return redcon.AppendAny(output, reply)
}

func appendElements[Element any](output []byte, elements []Element, protocol int) []byte {
	for _, element := range elements {
		output = appendStructure(output, element, protocol)
	}
	return output
}
