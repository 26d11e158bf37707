package proto

//msgp:vartuple BlockRequest BlockReply

// BlockRequest asks any holder for consecutive blocks of a table.
type BlockRequest struct {
	ID        uint64
	Partition PartitionID
	File      TableFile
	First     int64
	Count     int
}

// BlockReply answers a BlockRequest. The receiver verifies every block.
type BlockReply struct {
	ID   uint64
	Data []byte `msg:",zerocopy"`
}
