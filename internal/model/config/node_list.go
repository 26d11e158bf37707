package config

import (
	"bytes"
	"strconv"
	"strings"
)

// splitNodeList parses the list of nodes if it ends the file and has the form that Save gives it, and returns the text before
// its first element. The YAML library takes twenty times as long, which is a quarter of a node's start in a large cluster.
func splitNodeList(data []byte) (head []byte, nodes []Node, ok bool) {
	const key = "\nnodes:\n"
	before, list, ok := bytes.Cut(data, []byte(key))
	if !ok {
		return nil, nil, false
	}
	for line := range strings.Lines(string(list)) {
		node, ok := parseNodeLine(line)
		if !ok {
			return nil, nil, false
		}
		nodes = append(nodes, node)
	}
	return data[:len(before)+len(key)], nodes, true
}

func parseNodeLine(line string) (node Node, ok bool) {
	line, hasPrefix := strings.CutPrefix(line, "  - {")
	line, hasSuffix := strings.CutSuffix(line, "}\n")
	for field := range strings.SplitSeq(line, ", ") {
		var target *string
		name, text, _ := strings.Cut(field, ": ")
		switch name {
		case "name":
			target = &node.Name
		case "zone":
			target = &node.Zone
		case "host":
			target = &node.Host
		case "rack":
			target = &node.Rack
		case "address":
			target = &node.Address
		case "client_address":
			target = &node.ClientAddress
		case "cluster_client_port":
			port, err := strconv.ParseUint(text, 10, 16)
			if err != nil || text[0] == '0' || node.ClusterClientPort != 0 { // YAML reads a leading zero as octal.
				return Node{}, false
			}
			node.ClusterClientPort = uint16(port)
			continue
		}
		if target == nil || *target != "" {
			return Node{}, false
		}
		if *target = parseSimpleScalar(text); *target == "" {
			return Node{}, false
		}
	}
	return node, hasPrefix && hasSuffix
}

// parseSimpleScalar returns the value of a scalar that needs none of YAML's rules, or "".
func parseSimpleScalar(text string) string {
	const letters = "abcdefghijklmnopqrstuvwxyz0123456789"
	if last := len(text) - 1; last > 0 && text[0] == '\'' && text[last] == '\'' && strings.Trim(text[1:last], letters+"._-:[]") == "" {
		return text[1:last]
	}
	if text == "" || text == "null" || !strings.Contains(letters, text[:1]) || strings.Trim(text, letters+"._-") != "" {
		return ""
	}
	return text
}
