package node

// fileState is what the node knows of its files, besides the log.
type fileState struct{}
