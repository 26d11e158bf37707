package cli

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/pinecrest-freight/salvor/internal/operator/replay"
)

// loadReplayCounts reads the JSON documents of `quarantine replay` at paths, and returns history.Options.ReplayCounts.
func loadReplayCounts(paths []string) (map[string]int, error) {
	type replayedWrite struct {
		key    string
		decree uint64
	}
	counts, isCounted := map[string]int{}, map[replayedWrite]bool{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var document struct {
			replaySummary
			Writes []replay.Result `json:"writes"`
		}
		if err := json.Unmarshal(content, &document); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		} else if document.InFlight == nil {
			return nil, fmt.Errorf("%s: expected the output of `salvor quarantine replay --json`", path)
		}
		for _, result := range document.Writes {
			write := replayedWrite{string(result.Key), uint64(result.Decree)}
			if (result.Outcome == replay.OutcomeApplied && !document.DryRun || result.Outcome == replay.OutcomePresent) && !isCounted[write] {
				counts[write.key]++
				isCounted[write] = true
			}
		}
	}
	return counts, nil
}
