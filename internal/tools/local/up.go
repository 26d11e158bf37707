package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const exitPollInterval = 200 * time.Millisecond

// Up starts every process, and waits until all nodes are alive and all partitions are healthy, or ctx ends.
// It bootstraps a new cluster. When it restarts one, it heals the network, and in manual mode applies the proven recoveries. On failure
// it stops the processes that it started, and the error ends with the log of the process that most likely failed.
func (c *Cluster) Up(ctx context.Context) error {
	_, launched, err := c.findProcesses(c.listProcesses())
	if err != nil {
		return err
	}
	_, err = os.Stat(c.getPIDFile(c.Config.Metas[0].Name))
	isRestart := err == nil
	if isRestart {
		if err := c.Heal(); err != nil {
			return err
		}
	}
	if err = c.Start(TargetAll); err == nil {
		err = c.waitUntilServing(ctx, isRestart)
	}
	switch {
	case err == nil:
		return nil
	case len(launched) == len(c.listProcesses()):
		return errors.Join(err, c.Down())
	default:
		return errors.Join(err, c.Stop(launched...))
	}
}

func (c *Cluster) waitUntilServing(parent context.Context, isRestart bool) error {
	client, err := admin.OpenClient(c.Config, "")
	if err != nil {
		return err
	}
	reportedName := c.Config.Metas[0].Name
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	var background errgroup.Group
	background.Go(func() error { return c.watchForExit(ctx, cancel) })
	isServing := func(status *api.Status) bool {
		reportedName = status.Leader
		index := slices.IndexFunc(status.Nodes, func(node api.NodeStatus) bool { return !node.Alive && !node.Decommissioned })
		if index >= 0 {
			reportedName = status.Nodes[index].Name
			return false
		}
		if isRestart && status.Recovery == config.RecoveryManual && status.Partitions.Dead > 0 {
			if _, err := client.Recover(ctx, nil); err != nil && !errors.Is(err, admin.ErrNoLeader) {
				cancel(err)
			}
		}
		return status.Partitions.Healthy == c.Config.Partitions
	}
	if !isRestart {
		err = c.runBootstrap(ctx)
	}
	if err == nil {
		err = client.WaitForStatus(ctx, isServing)
	}
	cancel(nil)
	if exitErr := background.Wait(); exitErr != nil {
		return exitErr
	}
	if err != nil && !errors.Is(err, context.Canceled) {
		return fmt.Errorf("the cluster did not become healthy: %w\n%s", err, c.formatLogTail(reportedName))
	}
	return err
}

// runBootstrap waits for the first election, and for the nodes to start, for as long as ctx lasts. It runs the servers' own
// program, which may be another release, so that each setting that the cluster file omits has that program's default.
func (c *Cluster) runBootstrap(ctx context.Context) error {
	for {
		output, err := exec.CommandContext(ctx, c.executable, "bootstrap", "--cluster", c.GetClusterFile()).CombinedOutput()
		message := strings.TrimSpace(string(output))
		switch {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case !admin.IsRepeatableBootstrapFailure(message):
			return fmt.Errorf("%s bootstrap: %w: %s", c.executable, err, message)
		}
	}
}

// watchForExit cancels ctx when a process exits. It checks once more after ctx has ended.
func (c *Cluster) watchForExit(ctx context.Context, cancel context.CancelCauseFunc) error {
	defer cancel(nil)
	for ctx.Err() == nil {
		_ = sleep.ForDuration(ctx, exitPollInterval) // The loop's condition reads ctx.
		_, exited, err := c.findProcesses(c.listProcesses())
		if err != nil {
			return err
		}
		if len(exited) > 0 {
			return fmt.Errorf("%s exited during start-up\n%s", exited[0], c.formatLogTail(exited[0]))
		}
	}
	return nil
}

func (c *Cluster) formatLogTail(name string) string {
	const maxByteCount, maxLineCount = 8 << 10, 20
	log, err := os.Open(c.GetLogFile(name))
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	_, _ = log.Seek(-maxByteCount, io.SeekEnd) // Fails on a shorter log, which is read from its start.
	tail, err := io.ReadAll(log)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(tail)), "\n")
	return fmt.Sprintf("End of %s:\n  %s", log.Name(), strings.Join(lines[max(0, len(lines)-maxLineCount):], "\n  "))
}
