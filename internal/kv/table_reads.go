package kv

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/kv/transaction"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

const (
	// The first load of a range takes extraElementCount more elements than the command needs, because the log may delete some. Each
	// further one takes pageGrowthFactor times as many.
	extraElementCount = 16
	pageGrowthFactor  = 8
	// maxCachedListSize bounds the bytes that the event loop copies from the block cache for one range.
	maxCachedListSize = 64 << 10
	// maxLoadedSize bounds the bytes that one load keeps. It exceeds what a transaction may use by the elements that the log replaces.
	maxLoadedSize = 2 * model.MaxTransactionReadSize
	// A load that exceeds maxSmallLoadSize continues as a large read.
	maxSmallLoadSize = 256 << 10
	// recordOverhead approximates the memory of a loaded record besides its bytes.
	recordOverhead = 48
)

// tableReads holds what one request has read from the tables of manifest, and what its last run has missed.
type tableReads struct {
	manifest *model.Manifest
	versions map[string]table.Version
	pages    map[table.ElementRange]*elementPage
	nearby   table.NearbyElements
	// collectionPages holds the first values of pages for each collection and direction.
	collectionPages map[hintKey][]*elementPage

	// omitted has, by prefix, the logged elements of each collection whose stored ones some page omits.
	omitted map[string]*sortedElements

	missedKeys  [][]byte
	missedPages []*elementPage
	checks      []*collectionCheck
	// isValueUnused selects the keys whose string values a load omits, and omittedSizes has the sizes of those values.
	isValueUnused map[string]bool
	omittedSizes  map[string]int
	// loadCount counts the loads of the request, for any checkpoint.
	loadCount int
}

// elementPage holds the first elements of a range.
type elementPage struct {
	selected     table.ElementRange
	prefix       string
	limit        int
	elements     []transaction.Element
	skippedCount int
	// missedCount is the number of elements that the commands of one run have asked the range for.
	missedCount int
	// isLoaded is set once elements holds limit elements, or all with isWhole.
	isLoaded, isWhole bool
	// logged is that of the list that has missed the page. The load skips omittedNames, which is nil or has its names.
	logged       *sortedElements
	omittedNames map[string]bool
}

// startRun forgets the reads of another checkpoint, and the misses that were not loaded.
func (r *tableReads) startRun(manifest *model.Manifest) {
	if r.manifest != manifest {
		r.manifest, r.versions, r.pages, r.collectionPages, r.nearby = manifest, nil, nil, nil, table.NearbyElements{}
		r.omittedSizes, r.omitted = nil, nil
	}
	if len(r.missedPages) > 0 { // The next run would take such a page for one that it has already missed.
		maps.DeleteFunc(r.pages, func(_ table.ElementRange, page *elementPage) bool { return !page.isLoaded })
	}
	r.missedKeys, r.missedPages, r.checks = nil, nil, nil
}

func (r *tableReads) hasMisses() bool { return len(r.missedKeys)+len(r.missedPages)+len(r.checks) > 0 }

// findVersion leaves the cache to the worker once the run needs one anyway.
func (r *tableReads) findVersion(m *Machine, key []byte) table.Version {
	if m.log.GetManifest().IsEmpty() {
		return table.NewAbsentVersion(r.manifest)
	}
	version, isFound := r.versions[string(key)]
	if !isFound && m.log.GetLossMark() == 0 {
		version, isFound = r.nearby.FindVersion(key)
	}
	if !isFound && !r.hasMisses() {
		version, isFound = m.env.Tables.Store.LookupCachedWithElements(m.partition, r.manifest, key, &r.nearby)
	}
	if !isFound {
		r.missedKeys = append(r.missedKeys, bytes.Clone(key))
		return table.Version{}
	}
	return version
}

// getElementRange returns the table keys of the selected elements of the collection with prefix.
func getElementRange(prefix []byte, selected *transaction.Range) table.ElementRange {
	keys := table.ElementRange{Lower: string(prefix) + string(selected.Start), IsReversed: selected.IsReversed}
	if selected.End != nil {
		keys.Upper = string(prefix) + string(selected.End)
	} else { // The last byte of a uvarint is below 0x80.
		keys.Upper = string(prefix[:len(prefix)-1]) + string([]byte{prefix[len(prefix)-1] + 1})
	}
	return keys
}

// elementCopier copies the elements of one range into a few allocations.
type elementCopier struct{ chunk []byte }

// appendElement takes the highest number of elements that the range needs.
func (c *elementCopier) appendElement(elements []transaction.Element, name, value []byte, limit int) []transaction.Element {
	const maxChunkCount, maxChunkSize = 128, 32 << 10
	size, count := len(name)+len(value), max(1, min(limit-len(elements), maxChunkCount))
	if len(elements) == 0 { // Most collections are far smaller than the limit of a read of all elements.
		count = min(count, maxChunkCount/16)
	}
	if cap(c.chunk)-len(c.chunk) < size {
		c.chunk = make([]byte, 0, max(size, min(size*count, maxChunkSize)))
	}
	if len(elements) == cap(elements) {
		elements = slices.Grow(elements, count)
	}
	content := append(append(c.chunk[len(c.chunk):], name...), value...)
	c.chunk = c.chunk[:len(c.chunk)+size]
	return append(elements, transaction.Element{Name: content[:len(name):len(name)], Value: content[len(name):size:size]})
}

// elementList collects the first limit stored elements of a range that logged does not replace.
type elementList struct {
	prefix   string
	limit    int
	logged   *sortedElements
	elements []transaction.Element
	// skippedCount counts the other records before the last of those.
	skippedCount int
	// discardedCount counts the elements of pages that have proved too short.
	discardedCount int
}

// isCurrent reports whether the stored element name belongs in the list.
func (l *elementList) isCurrent(name []byte) bool {
	_, isReplaced := l.logged.findLocation(name)
	if isReplaced {
		l.skippedCount++
	}
	return !isReplaced
}

// addElements takes stored elements in order.
func (l *elementList) addElements(elements []transaction.Element) {
	for _, element := range elements {
		if len(l.elements) == l.limit {
			return
		}
		if l.isCurrent(element.Name) {
			l.elements = append(l.elements, element)
		}
	}
}

// listElements adds the elements of keys, which are all in narrowed, to list. It returns false if that needs the disk.
func (r *tableReads) listElements(m *Machine, keys, narrowed table.ElementRange, list *elementList) bool {
	page, initial := r.pages[keys], *list
	if page == nil {
		if earlier, shared := r.findOverlap(narrowed, list.prefix); earlier != nil {
			return r.listAroundPage(m, narrowed, shared, earlier, list)
		}
	} else if page.isLoaded {
		list.skippedCount += page.skippedCount
		if list.addElements(page.elements); page.isWhole || len(list.elements) == list.limit {
			return true
		}
		*list = initial
		list.discardedCount += len(page.elements)
	}
	size, copier := 0, elementCopier{}
	skippedCount, isCached := m.env.Tables.Store.VisitCachedElements(m.partition, r.manifest, narrowed, func(key, value []byte) bool {
		if name := key[len(list.prefix):]; list.isCurrent(name) {
			list.elements, size = copier.appendElement(list.elements, name, value, list.limit), size+len(value)
		}
		return len(list.elements) < list.limit && size <= maxCachedListSize
	})
	if list.skippedCount += skippedCount; isCached && size <= maxCachedListSize {
		return true
	}
	if page == nil || page.isLoaded {
		next := &elementPage{selected: narrowed, prefix: list.prefix, logged: list.logged}
		if page != nil {
			next.limit = pageGrowthFactor * page.limit
		} else if passed := r.findPassedPage(narrowed, list.prefix); passed != nil {
			next.limit = min(pageGrowthFactor*passed.limit, maxPassedPageLimit)
		}
		page = next
		r.addPage(keys, list.prefix, page)
	}
	// A pop that misses removes nothing, so the next one of the run misses the same range. It will need the elements after those.
	page.missedCount += list.limit - len(initial.elements)
	page.limit = max(page.limit, page.missedCount+extraElementCount)
	return false
}

// load reads what the last run has missed on a worker, and then calls done.
func (r *tableReads) load(m *Machine, done func(error)) {
	r.tryLoad(m, maxSmallLoadSize, done, func() {
		r.tryLoad(m, maxLoadedSize, done, func() {
			r.reduceMissedPages()
			r.loadUpTo(m, maxLoadedSize, done)
		})
	})
}

// tryLoad is loadUpTo, but calls onExcess instead of done if misses remain after maxSize bytes.
func (r *tableReads) tryLoad(m *Machine, maxSize int, done func(error), onExcess func()) {
	r.loadUpTo(m, maxSize, func(err error) {
		switch {
		case !errors.Is(err, transaction.ErrReadLimit):
			done(err)
		case r.manifest != m.log.GetReadManifest(): // Its files may be gone. The next run misses again.
			done(nil)
		default:
			onExcess()
		}
	})
}

// reduceMissedPages makes each missed page take only what its commands need: no further element, and none that the log replaces.
func (r *tableReads) reduceMissedPages() {
	names := map[*sortedElements]map[string]bool{}
	for _, page := range r.missedPages {
		if page.limit = page.missedCount; page.logged == nil {
			continue
		}
		if names[page.logged] == nil {
			names[page.logged] = page.logged.collectNames()
		}
		if r.omitted == nil {
			r.omitted = make(map[string]*sortedElements)
		}
		page.omittedNames, r.omitted[page.prefix] = names[page.logged], page.logged
	}
}

// dropOutdatedPages forgets all pages if some omit elements for the sake of another index of the log than that of list. One index only grows.
func (r *tableReads) dropOutdatedPages(list *elementList) {
	if logged, hasOmissions := r.omitted[list.prefix]; hasOmissions && logged != list.logged {
		r.pages, r.collectionPages = nil, nil
		delete(r.omitted, list.prefix)
	}
}

// loadUpTo fails with transaction.ErrReadLimit if misses remain after maxSize bytes.
func (r *tableReads) loadUpTo(m *Machine, maxSize int, done func(error)) {
	store, partition, manifest := m.env.Tables.Store, m.partition, r.manifest
	if r.versions == nil && len(r.missedKeys) > 0 {
		r.versions = make(map[string]table.Version, len(r.missedKeys))
		r.omittedSizes = make(map[string]int)
	}
	size := 0
	m.env.Tables.ReadForClient(partition, manifest, maxSize > maxSmallLoadSize, func() error {
		for ; len(r.missedKeys) > 0; r.missedKeys = r.missedKeys[1:] {
			if size > maxSize {
				return transaction.ErrReadLimit
			}
			version, err := store.LookupWithElements(partition, manifest, r.missedKeys[0], &r.nearby)
			if err != nil {
				return err
			}
			if key := r.missedKeys[0]; version.Type == model.TypeString && r.isValueUnused[string(key)] {
				r.omittedSizes[string(key)], version.Value = len(version.Value), nil
			}
			r.versions[string(r.missedKeys[0])], size = version, size+len(version.Value)+recordOverhead
		}
		for ; len(r.missedPages) > 0; r.missedPages = r.missedPages[1:] {
			pageSize, err := r.missedPages[0].load(store, partition, manifest, maxSize-size)
			if size += pageSize; err != nil {
				return err
			}
		}
		for _, check := range r.checks {
			if err := check.run(store, partition, manifest); err != nil {
				return err
			}
		}
		return nil
	}, func(err error) {
		if err == nil {
			m.addVerdicts(r.checks)
		}
		done(err)
	})
}

// load fails with transaction.ErrReadLimit if the page exceeds maxSize bytes before its last element.
func (p *elementPage) load(store *table.Store, partition model.PartitionID, manifest *model.Manifest, maxSize int) (size int, err error) {
	isTooLarge, omittedCount := false, 0
	var copier elementCopier
	p.elements, p.isWhole = nil, true
	p.skippedCount, err = store.VisitElements(partition, manifest, p.selected, func(key, value []byte) bool {
		name := key[len(p.prefix):]
		if p.omittedNames[string(name)] {
			omittedCount++
			return true
		}
		if isTooLarge = size > maxSize; isTooLarge {
			return false
		}
		p.elements, size = copier.appendElement(p.elements, name, value, p.limit), size+len(name)+len(value)+recordOverhead
		p.isWhole = len(p.elements) < p.limit
		return p.isWhole
	})
	if err == nil && isTooLarge {
		p.elements, err = nil, transaction.ErrReadLimit
	}
	p.skippedCount, p.isLoaded = p.skippedCount+omittedCount, err == nil
	return size, err
}
