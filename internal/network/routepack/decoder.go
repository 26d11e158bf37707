package routepack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/zstandard"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Decoder is the table of one connection's receiver.
type Decoder struct {
	entries        []entry
	partitionCount int
}

// NewDecoder returns a Decoder that refuses partitions from partitionCount on.
func NewDecoder(partitionCount int) *Decoder { return &Decoder{partitionCount: partitionCount} }

// Unpack replaces reply.Packed, if it has any, by its routes and addresses. After an error the Decoder is unusable.
func (d *Decoder) Unpack(reply *wire.RoutingReply) error {
	if len(reply.Packed) == 0 {
		return nil
	}
	switch flag := reply.Packed[0]; flag {
	case flagSnapshot:
		d.entries = d.entries[:0]
	case flagUpdate:
	default:
		return fmt.Errorf("packed routes have the unknown flag %d", flag)
	}
	columns, err := splitColumns(reply.Packed[1:])
	if err == nil {
		reply.Nodes, err = readAddresses(columns[columnAddresses])
	}
	if err == nil {
		reply.Routes, err = d.readRoutes(columns)
	}
	if reply.Packed = nil; err != nil {
		return fmt.Errorf("unpack routes: %w", err)
	}
	return nil
}

func splitColumns(data []byte) (columns [columnCount][]byte, err error) {
	for index := range columns {
		header, headerSize := binary.Uvarint(data)
		if headerSize <= 0 || header/2 > uint64(len(data)-headerSize) {
			return columns, fmt.Errorf("column %d exceeds the remaining %d bytes", index, len(data))
		}
		end := headerSize + int(header/2)
		if columns[index], data = data[headerSize:end], data[end:]; header%2 == 1 {
			if columns[index], err = zstandard.Decompress(columns[index]); err != nil {
				return columns, fmt.Errorf("column %d: %w", index, err)
			}
		}
	}
	return columns, nil
}

func readAddresses(data []byte) (addresses []wire.NodeAddress, err error) {
	for len(data) > 0 && err == nil {
		addresses = append(addresses, wire.NodeAddress{})
		data, err = addresses[len(addresses)-1].UnmarshalMsg(data)
	}
	return addresses, err
}

func (d *Decoder) readRoutes(columns [columnCount][]byte) ([]wire.Route, error) {
	gaps, nodes, ballots := bytes.NewReader(columns[columnGaps]), bytes.NewReader(columns[columnNodes]), bytes.NewReader(columns[columnBallots])
	routes := make([]wire.Route, 0, min(len(columns[columnSymbols]), d.partitionCount))
	nextPartition, explicitBallot := 0, model.Ballot(0)
	for _, symbol := range columns[columnSymbols] {
		gap, err := binary.ReadUvarint(gaps)
		if err != nil {
			return nil, fmt.Errorf("the gap after %d routes: %w", len(routes), err)
		} else if end := min(len(d.entries)+1, d.partitionCount); gap >= uint64(end-nextPartition) {
			return nil, fmt.Errorf("a gap of %d from partition %d exceeds the table of %d partitions", gap, nextPartition, end)
		}
		partition := nextPartition + int(gap)
		if nextPartition = partition + 1; partition == len(d.entries) {
			d.entries = append(d.entries, entry{})
		}
		current := &d.entries[partition]
		current.state, current.serverIndex = wire.RouteState(symbol&stateMask), symbol>>serverShift&serverMask
		for index := 0; symbol&hasNodesBit != 0 && index < len(current.nodes); index++ {
			node, nodeErr := binary.ReadUvarint(nodes)
			current.nodes[index], err = model.NodeID(node), errors.Join(err, nodeErr)
		}
		if step := symbol >> ballotShift; step == explicitBallotStep {
			difference, ballotErr := binary.ReadVarint(ballots)
			explicitBallot += model.Ballot(difference)
			current.ballot, err = explicitBallot, errors.Join(err, ballotErr)
		} else {
			current.ballot += model.Ballot(step)
		}
		if err != nil {
			return nil, fmt.Errorf("the nodes or the ballot of partition %d: %w", partition, err)
		} else if int(current.serverIndex) >= len(current.nodes) {
			return nil, fmt.Errorf("partition %d has the server index %d", partition, current.serverIndex)
		}
		routes = append(routes, current.getRoute(model.PartitionID(partition)))
	}
	return routes, nil
}
