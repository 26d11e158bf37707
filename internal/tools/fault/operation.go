package fault

// operation classifies a call for error and latency injection.
type operation string

const (
	operationOpen          operation = "open" // Open, List
	operationStat          operation = "stat"
	operationCreate        operation = "create"
	operationUpdate        operation = "update" // Remove, Rename, MakeDirectory
	operationSyncDirectory operation = "sync directory"
	operationQuery         operation = "query" // Size
	operationRead          operation = "read"
	operationReadDirect    operation = "read with O_DIRECT"
	operationWrite         operation = "write" // WriteAt, Truncate
	operationWriteDirect   operation = "write with O_DIRECT"
	operationSync          operation = "sync"
)

func (o operation) isRead() bool { return o == operationRead || o == operationReadDirect }

func (o operation) isWrite() bool { return o == operationWrite || o == operationWriteDirect }

func (o operation) isSync() bool { return o == operationSync || o == operationSyncDirectory }

// isMutation reports whether the operation changes or syncs anything.
func (o operation) isMutation() bool {
	return o != operationOpen && o != operationStat && o != operationQuery && !o.isRead()
}

// resolvesName reports whether the operation looks up a name, which needs access to the directories above it.
func (o operation) resolvesName() bool {
	return o == operationOpen || o == operationStat || o == operationCreate || o == operationUpdate || o == operationSyncDirectory
}

// needsDescriptor reports whether the operation opens its file or directory.
func (o operation) needsDescriptor() bool {
	return o.resolvesName() && o != operationUpdate && o != operationStat || o == operationReadDirect || o == operationWriteDirect
}
