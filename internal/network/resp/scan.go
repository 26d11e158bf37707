package resp

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"

	"github.com/tidwall/redcon"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	defaultScanCount = 10
	maxPatternSize   = 1 << 10
	// cursorBits keeps a cursor exact as a JavaScript number, which some clients convert it to.
	cursorBits = 53
	// maxCursorCount is the number of cursors whose keys a node remembers.
	maxCursorCount = 4096
)

// cursorTable converts between router cursors and the integer cursors of RESP. Handle 0 is the
// start of a partition. Other handles are random, so one from another node or run is unknown here, and
// restarts its partition: a scan may then repeat keys, but skips none.
type cursorTable struct {
	// handleBits is the number of low bits of a cursor that identify a key. The high bits are the partition.
	handleBits int

	mutex sync.Mutex
	keys  map[uint64][]byte
	// order lists the entries of keys, oldest first.
	order []uint64
}

func (t *cursorTable) encodeCursor(cursor router.Cursor) uint64 {
	encoded := uint64(cursor.Partition) << t.handleBits
	if len(cursor.Key) == 0 {
		return encoded
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for start := encoded; encoded == start || t.keys[encoded] != nil; {
		encoded = start | rand.Uint64N(1<<t.handleBits)
	}
	if t.keys == nil {
		t.keys = make(map[uint64][]byte)
	}
	if len(t.order) == maxCursorCount {
		delete(t.keys, t.order[0])
		t.order = t.order[1:]
	}
	t.keys[encoded], t.order = cursor.Key, append(t.order, encoded)
	return encoded
}

func (t *cursorTable) decodeCursor(encoded uint64) router.Cursor {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return router.Cursor{Partition: model.PartitionID(encoded >> t.handleBits), Key: t.keys[encoded]}
}

// handleScan runs alone in its pipeline: after all earlier commands, and before all later ones.
func handleScan(c *connection, arguments [][]byte) ([]byte, error) {
	server := c.server
	encoded, err := strconv.ParseUint(string(arguments[0]), 10, 64)
	if err != nil || encoded>>server.cursors.handleBits >= uint64(server.cluster.Partitions) {
		return nil, fmt.Errorf("ERR invalid cursor '%s'", quoteInput(arguments[0]))
	}
	options, err := parseScanOptions(arguments[1:])
	if err != nil {
		return nil, err
	}
	count := options.count
	c.pipeline.waitForOperations()
	reservedBytes := min(count, wire.MaxScanLimit) * model.MaxKeySize
	if !c.pipeline.memory.reserveBytes(reservedBytes) {
		reservedBytes, count = 0, min(count, defaultScanCount) // COUNT is a hint.
	}
	result, err := server.router.Scan(server.socketCtx, server.cursors.decodeCursor(encoded), count, options.maySkip)
	c.pipeline.memory.addBytes(-reservedBytes)
	if err != nil {
		return nil, err
	}
	if int(result.Next.Partition) == server.cluster.Partitions {
		result.Next = router.Cursor{}
	}
	reply := options.formatReply(server.cursors.encodeCursor(result.Next), &result)
	if !c.pipeline.memory.hasCapacity(int64(len(reply))) {
		return nil, errNoMemory
	}
	return reply, nil
}

type scanOptions struct {
	pattern []byte
	count   int
	// maySkip adds a third element to the reply: the partitions that the call has skipped.
	maySkip bool
}

func (o *scanOptions) formatReply(cursor uint64, result *router.ScanResult) []byte {
	elementCount := 2
	if o.maySkip {
		elementCount++
	}
	keys := slices.DeleteFunc(result.Keys, func(key []byte) bool { return !matchGlob(o.pattern, key) })
	reply := redcon.AppendArray(redcon.AppendBulkUint(redcon.AppendArray(nil, elementCount), cursor), len(keys))
	for _, key := range keys {
		reply = redcon.AppendBulk(reply, key)
	}
	if o.maySkip {
		reply = redcon.AppendArray(reply, len(result.Skipped))
		for _, partition := range result.Skipped {
			reply = redcon.AppendInt(reply, int64(partition))
		}
	}
	return reply
}

func parseScanOptions(arguments [][]byte) (options scanOptions, err error) {
	options = scanOptions{pattern: []byte("*"), count: defaultScanCount}
	for option := range slices.Chunk(arguments, 2) {
		switch {
		case len(option) == 2 && isKeyword(option[0], "MATCH"):
			if options.pattern = option[1]; len(option[1]) > maxPatternSize {
				return options, fmt.Errorf("ERR pattern has %d bytes, limit is %d", len(option[1]), maxPatternSize)
			}
		case len(option) == 2 && isKeyword(option[0], "COUNT"):
			if options.count, err = strconv.Atoi(string(option[1])); err != nil || options.count < 1 {
				return options, errors.New("ERR COUNT must be a positive integer")
			}
		case len(option) == 2 && isKeyword(option[0], "SKIP") && isKeyword(option[1], "UNAVAILABLE"):
			options.maySkip = true
		default:
			return options, fmt.Errorf("ERR unsupported or incomplete SCAN option '%s'", quoteInput(option[0]))
		}
	}
	return options, nil
}
