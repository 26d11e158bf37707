package kv

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// ReadHandler receives exactly one call for a Read, at once or later.
type ReadHandler interface {
	// HandleResult takes the response, or the error of the tables.
	HandleResult(response wire.Response, err error)
	// HandleUnsettledExpiry asks for AwaitExpiry of expiresAt, and then another read.
	HandleUnsettledExpiry(expiresAt model.ClusterTime)
}

// Read is one attempt of a client's read.
type Read struct {
	Request wire.Request
	Wait    ExpiryWait
	// IncludesUncommitted selects the state at the end of the log, instead of the committed one.
	IncludesUncommitted bool
	// time is the committed time at the start. A later one could pass an expiry that a later write has removed.
	time model.ClusterTime
}

// StartRead reads the state as of now.
func (m *Machine) StartRead(read *Read, handler ReadHandler) {
	if read.time = m.env.CommittedTime; read.Request.Operation == wire.OperationScan {
		m.scanKeys(read, handler)
		return
	}
	findVersion := m.findCommittedVersion
	if read.IncludesUncommitted {
		findVersion = m.findLoggedVersion
	}
	if version, isFound := findVersion(read.Request.Key); isFound {
		m.finishLookup(read, handler, version, nil)
	} else if version, isCached := m.findCachedVersion(read.Request.Key); isCached {
		m.finishLookup(read, handler, version, nil)
	} else {
		m.env.Tables.LookupForClient(m.partition, m.log.GetReadManifest(), read.Request.Key, func(version table.Version, err error) {
			m.finishLookup(read, handler, version, err)
		})
	}
}

// findCachedVersion returns the state of key in the tables, if that needs no I/O. A worker would cost more than the lookup.
func (m *Machine) findCachedVersion(key []byte) (version table.Version, isCached bool) {
	if manifest := m.log.GetManifest(); manifest.IsEmpty() {
		return table.NewAbsentVersion(manifest), true
	}
	return m.env.Tables.Store.LookupCached(m.partition, m.log.GetReadManifest(), key)
}

// FindLastWrite returns the decree of the last entry, committed or not, that may affect the result of request, or 0.
func (m *Machine) FindLastWrite(request *wire.Request) model.Decree {
	if entries, _ := m.log.GetLogEntries(); request.Operation == wire.OperationScan && len(entries) > 0 {
		return entries[len(entries)-1].Decree
	}
	version, _ := m.findLoggedVersion(request.Key)
	return version.Decree
}

func (m *Machine) finishLookup(read *Read, handler ReadHandler, version table.Version, err error) {
	version.ApplyTime(read.time)
	m.finishRead(read, handler, m.newReadResponse(&read.Request, &version), version.ExpiresAt, err)
}

func (m *Machine) newReadResponse(request *wire.Request, version *table.Version) wire.Response {
	response := wire.Response{Found: version.Exists}
	switch {
	case version.Type.IsCollection() && (request.Operation == wire.OperationGet || needsString(request.Options)):
		return wrongTypeResponse
	case request.Operation == wire.OperationGet:
		response.Value = version.Value
	case request.Operation == wire.OperationExists && request.Options == nil && version.Type.IsCollection():
		response.Value = []byte{byte(version.Type)}
	case request.Options != nil:
		response.Verdict = evaluateCondition(request.Options, version, model.ClusterTime(request.Options.Expiry))
	case request.Operation == wire.OperationTimeToLive && version.ExpiresAt == 0:
		response.TimeToLive = wire.NoExpiry
	case request.Operation == wire.OperationTimeToLive:
		response.TimeToLive = m.env.getTimeToLive(version.ExpiresAt)
	}
	return response
}

func (m *Machine) scanKeys(read *Read, handler ReadHandler) {
	entries, committedCount := m.log.GetLogEntries()
	if !read.IncludesUncommitted {
		entries = entries[:committedCount]
	}
	request := &read.Request
	query := table.KeyQuery{Start: request.Key, Limit: request.Limit, Time: read.time}
	if len(request.Value) > 0 {
		query.Type = model.ValueType(request.Value[0])
	}
	m.env.Tables.ListKeys(m.partition, m.log.GetReadManifest(), entries, query, func(page table.KeyPage, err error) {
		if m.env.Clock.IsExpiryDisputed(page.FirstExpiry) {
			page.FirstExpiry = 0 // No request has found these keys absent, and a refusal would deny the scan all others.
		}
		m.finishRead(read, handler, wire.Response{Keys: page.Keys, Found: page.Next != nil, Value: page.Next}, page.FirstExpiry, err)
	})
}

// finishRead takes firstExpiry, the earliest expiry of a key that response shows.
func (m *Machine) finishRead(read *Read, handler ReadHandler, response wire.Response, firstExpiry model.ClusterTime, err error) {
	if err == nil && m.env.isExpiryUnsettled(read.Wait, read.time, firstExpiry) {
		handler.HandleUnsettledExpiry(firstExpiry)
	} else {
		handler.HandleResult(response, err)
	}
}
