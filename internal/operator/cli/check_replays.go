package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/replay"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

// loadReplayCounts reads the JSON documents of `quarantine replay` at paths, and returns history.Options.ReplayCounts and ReplayedDecrees.
func loadReplayCounts(paths []string) (map[string]int, map[string]map[model.Decree]bool, error) {
	counts, decrees := map[string]int{}, map[string]map[model.Decree]bool{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, nil, err
		}
		var document struct {
			replaySummary
			Writes []replay.Result `json:"writes"`
		}
		if err := json.Unmarshal(content, &document); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		} else if document.InFlight == nil {
			return nil, nil, fmt.Errorf("%s: expected the output of `salvor quarantine replay --json`", path)
		}
		for _, result := range document.Writes {
			isApplied := result.Outcome == replay.OutcomeApplied || result.Outcome == replay.OutcomeMerged
			if (!isApplied || document.DryRun) && result.Outcome != replay.OutcomePresent {
				continue
			}
			for _, text := range result.ListKeys() {
				key := strings.TrimSuffix(string(text), history.EventsSuffix)
				if decrees[key] == nil {
					decrees[key] = map[model.Decree]bool{}
				}
				decrees[key][result.Decree] = true
				counts[key] = len(decrees[key])
			}
		}
	}
	return counts, decrees, nil
}
