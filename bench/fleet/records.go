package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/tools/load"
)

const recordsSuffix, flushInterval = ".records.gz", 5 * time.Second

// record is one line of a machine's output. Time is in seconds from the start of the run, and one other field is set.
type record struct {
	Time       float64
	Bare       *bareLimits     `json:",omitempty"`
	Counters   *counters       `json:",omitempty"`
	Load       *load.Summary   `json:",omitempty"`
	Stall      *stall          `json:",omitempty"`
	Status     *statusSample   `json:",omitempty"`
	Partitions []api.Partition `json:",omitempty"`
	Check      string          `json:",omitempty"`
}

// recorder is safe for concurrent use.
type recorder struct {
	mutex     sync.Mutex
	file      *os.File
	output    *gzip.Writer
	flushTime time.Time
}

func newRecorder(directory, name string) *recorder {
	file := must.Get(os.Create(filepath.Join(directory, name+recordsSuffix)))
	return &recorder{file: file, output: gzip.NewWriter(file)}
}

func (r *recorder) writeRecord(written record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	must.Succeed(json.NewEncoder(r.output).Encode(written))
	if time.Since(r.flushTime) > flushInterval {
		must.Succeed(r.output.Flush())
		r.flushTime = time.Now()
	}
}

func (r *recorder) close() { must.Succeed(errors.Join(r.output.Close(), r.file.Close())) }

// readRecords returns the records of each machine by its name. A file may still be growing.
func readRecords(directories []string) map[string][]record {
	records := map[string][]record{}
	for _, directory := range directories {
		must.Succeed(filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if name, isRecords := strings.CutSuffix(filepath.Base(path), recordsSuffix); isRecords && err == nil {
				records[name] = readRecordsFile(path)
			}
			return err
		}))
	}
	return records
}

func readRecordsFile(path string) (records []record) {
	file := must.Get(os.Open(path))
	defer file.Close()
	for decoder := json.NewDecoder(must.Get(gzip.NewReader(file))); ; {
		var decoded record
		err := decoder.Decode(&decoded)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return records
		}
		must.Succeed(err)
		records = append(records, decoded)
	}
}
