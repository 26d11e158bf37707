package triage

import (
	"context"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

// Result is a cluster's status, the diagnosis that followed it, and their summary.
type Result struct {
	Status *api.Status
	// Diagnosis has no drop histories.
	Diagnosis *api.Diagnosis
	Summary   *Summary
}

// Run diagnoses the whole cluster. It changes nothing.
func Run(ctx context.Context, client *admin.Client, cluster *config.Cluster) (*Result, error) {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	return RunOn(ctx, client, status)
}

// Source diagnoses a cluster. *admin.Client is one.
type Source interface {
	DiagnoseBriefly(ctx context.Context, leader string) (*api.Diagnosis, error)
}

// RunOn is Run for the source of status.
func RunOn(ctx context.Context, source Source, status *api.Status) (*Result, error) {
	diagnosis, err := source.DiagnoseBriefly(ctx, status.Leader)
	if err != nil {
		return nil, err
	}
	summary := Summarize(diagnosis, status.Nodes, status.Recovery == config.RecoveryManual)
	summary.Waits = status.Rebuild.Waits
	return &Result{status, diagnosis, summary}, nil
}
