package bulk

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

// These constants fix the order of an input's commands, by which an import resumes. A change needs another orderVersion.
const (
	orderVersion = 1
	// openFileCount files are read in turns, so that the files of an export keep that many partitions busy.
	openFileCount   = 64
	lineSegmentSize = 512 << 10
	maxLineSize     = 64 << 20
)

const (
	maxParserCount = 16
	// maxParsedSize bounds the input whose results await their turn. Small elements take about 15 times their size once parsed.
	maxParsedSize = 16 << 20
	byteOrderMark = "\xef\xbb\xbf"
)

// inputFile is one file of an import.
type inputFile struct {
	path string
	size int64
	// checksum is that of the export's manifest, or empty until the file has been read once.
	checksum string
}

// listInputFiles takes files, and the directories of complete exports.
func listInputFiles(paths []string) (files []*inputFile, err error) {
	for _, path := range paths {
		switch status, err := os.Stat(path); {
		case err != nil:
			return nil, err
		case status.IsDir():
			exported, err := listExportedFiles(path)
			if err != nil {
				return nil, err
			}
			files = append(files, exported...)
		case !status.Mode().IsRegular():
			return nil, fmt.Errorf("%s is not a regular file, and an import reads its input twice", path)
		case filepath.Ext(path) == partialSuffix:
			return nil, fmt.Errorf("%s is an unfinished file of an export", path)
		default:
			files = append(files, &inputFile{path: path, size: status.Size()})
		}
	}
	return files, nil
}

func listExportedFiles(directory string) (files []*inputFile, err error) {
	exported, err := readManifest(directory)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(filepath.Join(directory, progressName)); err == nil {
			return nil, fmt.Errorf("the export in %s is incomplete; repeat `salvor export`, or name the files of its finished partitions", directory)
		}
		return nil, fmt.Errorf("the directory %s has no %s; name the files to import", directory, manifestName)
	} else if err != nil {
		return nil, err
	}
	for _, partition := range exported.Partitions {
		files = append(files, &inputFile{filepath.Join(directory, exported.formatFileName(partition.ID)), partition.Size, partition.Checksum})
	}
	return files, nil
}

// segment is one frame, or whole lines, of a file.
type segment struct {
	file *inputFile
	// index counts the earlier segments of all files.
	index    uint64
	isBinary bool
	data     []byte
	// start is the offset of a frame's payload, or the number of the first line.
	start int64
	// readSize is the bytes of the file that the segment accounts for.
	readSize int64
	// isLast marks the last segment of a file. err is set if that ends early, and checksum otherwise.
	isLast   bool
	err      error
	checksum string
}

func (s *segment) formatLocation(position int64) string {
	if s.isBinary {
		return fmt.Sprintf("%s, offset %d", s.file.path, position)
	}
	return fmt.Sprintf("%s:%d", s.file.path, position)
}

// visitRecords calls visit with each record and its line or offset. It must not keep the record, but may keep its bytes.
func (s *segment) visitRecords(visit func(r *record, position int64, err error)) {
	var current record
	visitValid := func(position int64, err error) {
		if err == nil {
			err = current.validate()
		}
		if err == nil && !s.isBinary {
			err = checkExpiryUnit(current.expiresAt)
		}
		visit(&current, position, err)
	}
	if s.isBinary {
		for decoder := (recordDecoder{rest: s.data}); len(decoder.rest) > 0; {
			position := s.start + int64(len(s.data)-len(decoder.rest))
			visitValid(position, decoder.readRecord(&current))
		}
		return
	}
	number := s.start
	for line := range bytes.Lines(s.data) {
		line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte(byteOrderMark))) // Concatenated files have several marks.
		if parsePlainLine(line, &current) {
			visitValid(number, nil)
		} else if len(line) > 0 {
			visitValid(number, parseJSONRecord(line, &current))
		}
		number++
	}
}

// fileReader cuts one file into segments.
type fileReader struct {
	file *inputFile
	// source is nil before the first segment.
	source   *os.File
	input    *bufio.Reader
	checksum *xxh3.Hasher
	isBinary bool
	chain    frameChain
	// position is the segment.start of the next segment.
	position int64
}

func (r *fileReader) openFile() (err error) {
	if r.source, err = os.Open(r.file.path); err != nil {
		return err
	}
	r.checksum, r.position = xxh3.New(), 1
	r.input = bufio.NewReader(io.TeeReader(r.source, r.checksum))
	switch start, _ := r.input.Peek(len(binaryMagic)); { // The first read repeats an error.
	case string(start) == binaryMagic:
		r.isBinary, r.position = true, int64(len(binaryMagic)+frameHeaderSize)
		_, err = r.input.Discard(len(binaryMagic))
	case filepath.Ext(r.file.path) == "."+string(FormatBinary):
		err = fmt.Errorf("the file is damaged, or of a later format: it starts with %q", start)
	case bytes.HasPrefix(start, []byte("\x1f\x8b")):
		err = errors.New("the file is compressed with gzip; decompress it first")
	case bytes.HasPrefix(start, []byte("\xff\xfe")) || bytes.HasPrefix(start, []byte("\xfe\xff")):
		err = errors.New("the file is UTF-16; convert it to UTF-8 first")
	}
	return err
}

// readLines returns io.EOF with the last lines.
func (r *fileReader) readLines() ([]byte, error) {
	data := make([]byte, min(lineSegmentSize, r.file.size+1), min(lineSegmentSize, r.file.size+1)+int64(r.input.Size()))
	size, err := io.ReadFull(r.input, data)
	if data = data[:size]; errors.Is(err, io.ErrUnexpectedEOF) {
		return data, io.EOF
	}
	lineStart := bytes.LastIndexByte(data, '\n') + 1
	for isWhole := err != nil; !isWhole; isWhole = !errors.Is(err, bufio.ErrBufferFull) {
		var rest []byte
		rest, err = r.input.ReadSlice('\n')
		if data = append(data, rest...); len(data)-lineStart > maxLineSize {
			return data[:lineStart], fmt.Errorf("the line exceeds the limit of %d bytes; write the collection in parts", maxLineSize)
		}
	}
	return data, err
}

func (r *fileReader) readSegment() *segment {
	var data []byte
	var err error
	if r.source == nil {
		err = r.openFile()
	}
	next := &segment{file: r.file, isBinary: r.isBinary, start: r.position}
	switch {
	case err != nil:
		next.isLast, next.err = true, fmt.Errorf("%s: %w", r.file.path, err)
		return next
	case r.isBinary:
		if data, err = r.chain.readFrame(r.input); err == nil {
			r.position += int64(len(data) + frameHeaderSize)
		}
	default:
		data, err = r.readLines()
		r.position += int64(bytes.Count(data, []byte("\n")))
	}
	next.data, next.readSize, next.isLast = data, int64(len(data)), err != nil
	if err != nil && !errors.Is(err, io.EOF) {
		next.err = fmt.Errorf("%s: %w", next.formatLocation(r.position), err)
	} else if err != nil {
		if next.checksum = formatChecksum(r.checksum); r.file.checksum != "" && r.file.checksum != next.checksum {
			next.err = fmt.Errorf("%s is damaged or has changed: its checksum is %s, expected %s", r.file.path, next.checksum, r.file.checksum)
		}
	}
	return next
}

func (r *fileReader) closeFile() {
	if r.source != nil {
		_ = r.source.Close() // It was only read.
	}
}

// readSegments calls visit with the segments of files, in an order that depends only on their contents, until that fails.
func readSegments(files []*inputFile, visit func(*segment) error) error {
	var readers []*fileReader
	defer func() {
		for _, reader := range readers {
			reader.closeFile()
		}
	}()
	for index := uint64(0); len(files)+len(readers) > 0; index++ {
		if len(files) > 0 && len(readers) < openFileCount {
			readers, files = slices.Insert(readers, 0, &fileReader{file: files[0]}), files[1:]
		}
		reader := readers[0]
		next := reader.readSegment()
		if next.index, readers = index, readers[1:]; next.isLast {
			reader.closeFile()
		} else {
			readers = append(readers, reader)
		}
		if err := visit(next); err != nil {
			return err
		}
	}
	return nil
}

// processSegments calls parse concurrently for the segments of files. It calls the results in the segments' order, until one fails.
func processSegments(ctx context.Context, files []*inputFile, parse func(*segment) (consume func() error)) error {
	group, ctx := errgroup.WithContext(ctx)
	results := make(chan chan func() error, min(runtime.GOMAXPROCS(0), maxParserCount))
	parsedSize := semaphore.NewWeighted(maxParsedSize)
	group.Go(func() error {
		defer close(results)
		return readSegments(files, func(next *segment) error {
			result, size := make(chan func() error, 1), min(int64(len(next.data)), maxParsedSize)
			if parsedSize.Acquire(ctx, size) != nil {
				return context.Cause(ctx)
			}
			select {
			case results <- result:
				go func() {
					consume := parse(next)
					result <- func() error {
						defer parsedSize.Release(size)
						return consume()
					}
				}()
				return context.Cause(ctx)
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	})
	group.Go(func() error {
		for result := range results {
			if err := (<-result)(); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}
