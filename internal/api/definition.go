package api

import (
	"errors"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// ErrBootstrapIncomplete starts the message with which the leader refuses a bootstrap that may succeed later.
var ErrBootstrapIncomplete = errors.New("a bootstrap needs every node of the cluster file to be running")

// BootstrapPendingPrefix starts the message of a leader whose bootstrap has begun and continues without a further request.
const BootstrapPendingPrefix = "the bootstrap has not finished"

// Bootstrap is the result of PathBootstrap.
type Bootstrap struct {
	// Created is false if the cluster already had its partitions, and nothing was changed.
	Created    bool `json:"created"`
	Partitions int  `json:"partitions"`
	// Absent names the nodes that are not running.
	Absent []string `json:"absent"`
}

// Settings is the stored definition of a cluster, without its nodes.
type Settings struct {
	Partitions     int                  `json:"partitions"`
	ClusterVersion model.ClusterVersion `json:"cluster_version"`
	// Values maps each setting's name to its text form.
	Values map[string]string `json:"settings"`
}

// Upgrade is the result of PathFinalizeUpgrade. The versions are equal if there was nothing to finalize.
type Upgrade struct {
	PreviousVersion model.ClusterVersion `json:"previous_version"`
	ClusterVersion  model.ClusterVersion `json:"cluster_version"`
}

// Software is the program that a process last ran. It is zero if that is unknown.
type Software struct {
	Build string               `json:"version"`
	Min   model.ClusterVersion `json:"min_cluster_version"`
	Max   model.ClusterVersion `json:"max_cluster_version"`
}
