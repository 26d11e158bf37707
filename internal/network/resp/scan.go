package resp

import (
	"container/list"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tidwall/redcon"

	kvcommand "github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
)

const (
	// cursorBits keeps a cursor exact as a JavaScript number, which some clients convert it to.
	cursorBits = 53
	// maxCursorCount and maxCursorBytes bound the cursors whose keys a node remembers.
	maxCursorCount = 1 << 16
	maxCursorBytes = 32 << 20
	// maxUsedCursorCount bounds those of them that only a repeated call can need.
	maxUsedCursorCount = 4096
)

// cursorTable converts between router cursors and the integer cursors of RESP. Handle 0 is the
// start of a partition. Other handles are random, so one from another node or run is unknown here, and
// restarts its partition: a scan may then repeat keys, but skips none.
type cursorTable struct {
	// handleBits is the number of low bits of a cursor that identify a key. The high bits are the partition.
	handleBits int

	mutex sync.Mutex
	// keys maps each encoded cursor to its element of unused or used. Both hold *storedCursor, oldest first. A scan has one
	// unused cursor, so its calls displace no other scan's.
	keys         map[uint64]*list.Element
	unused, used list.List
	keyBytes     int
}

type storedCursor struct {
	encoded uint64
	key     []byte
	pass    scanPass
	isUsed  bool
}

func (t *cursorTable) encodeCursor(cursor router.Cursor, pass scanPass) uint64 {
	encoded := uint64(cursor.Partition) << t.handleBits
	if len(cursor.Key) == 0 && pass == (scanPass{}) {
		return encoded
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for start := encoded; encoded == start || t.keys[encoded] != nil; {
		encoded = start | rand.Uint64N(1<<t.handleBits)
	}
	if t.keys == nil {
		t.keys = make(map[uint64]*list.Element)
	}
	t.keys[encoded], t.keyBytes = t.unused.PushBack(&storedCursor{encoded: encoded, key: cursor.Key, pass: pass}), t.keyBytes+len(cursor.Key)
	for len(t.keys) > maxCursorCount || t.keyBytes > maxCursorBytes || t.used.Len() > maxUsedCursorCount {
		// The used cursors take at most half of maxCursorBytes, so the latest maxUsedCursorCount of each list remain.
		victims := &t.unused
		if t.used.Len() > maxUsedCursorCount {
			victims = &t.used
		}
		evicted := victims.Remove(victims.Front()).(*storedCursor)
		delete(t.keys, evicted.encoded)
		t.keyBytes -= len(evicted.key)
	}
	return encoded
}

// markUsed follows the call that has advanced the scan beyond the cursor encoded.
func (t *cursorTable) markUsed(encoded uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if element := t.keys[encoded]; element != nil && !element.Value.(*storedCursor).isUsed {
		stored := t.unused.Remove(element).(*storedCursor)
		stored.isUsed, t.keys[encoded] = true, t.used.PushBack(stored)
	}
}

// decodeCursor is the inverse of encodeCursor. The pass of an unknown cursor is zero.
func (t *cursorTable) decodeCursor(encoded uint64) (cursor router.Cursor, pass scanPass) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	cursor.Partition = model.PartitionID(encoded >> t.handleBits)
	if element := t.keys[encoded]; element != nil {
		stored := element.Value.(*storedCursor)
		cursor.Key, pass = stored.key, stored.pass
	}
	return cursor, pass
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
	pattern, err := kvcommand.CompileGlob(options.pattern)
	if err != nil {
		return nil, err
	}
	count := pattern.LimitKeyCount(options.count)
	cursor, pass := server.cursors.decodeCursor(encoded)
	if encoded == c.lastCursor.encoded {
		cursor.Key, pass = c.lastCursor.key, c.lastCursor.pass
	}
	c.pipeline.waitForOperations()
	scope, err := c.getScanScope(pass, encoded == 0)
	if err != nil {
		return nil, err
	}
	cursor, end := scope.findRun(cursor)
	reservedBytes := count * model.MaxKeySize
	if !c.pipeline.memory.reserveBytes(reservedBytes) {
		reservedBytes, count = 0, min(count, kvcommand.DefaultScanCount) // COUNT is a hint.
	}
	result, err := server.router.Scan(server.socketCtx, cursor, router.ScanOptions{
		Count: count, MaySkip: options.maySkip, Limits: c.limits, Type: options.valueType, End: end, Timeout: server.getRequestTimeout(),
	})
	c.pipeline.memory.addBytes(-reservedBytes)
	if err != nil {
		return nil, err
	}
	pass = scope.pass
	if result.Next, _ = scope.findRun(result.Next); int(result.Next.Partition) == server.cluster.Partitions {
		result.Next, pass = router.Cursor{}, scope.findNextPass(server)
	}
	result.Keys = slices.DeleteFunc(result.Keys, func(key []byte) bool { return !scope.includesKey(key) || !pattern.MatchKey(key) })
	next := storedCursor{encoded: server.cursors.encodeCursor(result.Next, pass), key: result.Next.Key, pass: pass}
	reply := options.formatReply(next.encoded, &result)
	if !c.pipeline.memory.hasCapacity(int64(len(reply))) {
		return nil, errNoMemory
	}
	server.cursors.markUsed(encoded)
	c.lastCursor = next
	return reply, nil
}

type scanOptions struct {
	pattern   []byte
	count     int
	valueType model.ValueType
	// maySkip adds a third element to the reply: the partitions that the call has skipped.
	maySkip bool
}

func (o *scanOptions) formatReply(cursor uint64, result *router.ScanResult) []byte {
	elementCount := 2
	if o.maySkip {
		elementCount++
	}
	reply := redcon.AppendArray(redcon.AppendBulkUint(redcon.AppendArray(nil, elementCount), cursor), len(result.Keys))
	for _, key := range result.Keys {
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
	options = scanOptions{pattern: []byte("*"), count: kvcommand.DefaultScanCount}
	for option := range slices.Chunk(arguments, 2) {
		switch {
		case len(option) == 2 && isKeyword(option[0], "MATCH"):
			options.pattern = option[1]
		case len(option) == 2 && isKeyword(option[0], "TYPE"):
			if options.valueType = model.ParseValueType(strings.ToLower(string(option[1]))); options.valueType == model.TypeNone {
				return options, fmt.Errorf("ERR unknown type name '%s'", quoteInput(option[1]))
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
