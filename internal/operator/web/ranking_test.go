package web

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// newMassDiagnosis returns 1,200 reports, of which only that of emptyPartition restarts empty.
func newMassDiagnosis(emptyPartition int) *api.Diagnosis {
	diagnosis := &api.Diagnosis{}
	for id := range model.PartitionID(1200) {
		diagnosis.Partitions = append(diagnosis.Partitions, api.PartitionDiagnosis{
			ID: id, State: "dead", Verdict: "unproven", Rule: "none", WaitingFor: []string{"n3"}, Survivors: []api.Survivor{{Witness: true}},
			Loss: &api.Loss{BestCopy: api.Point{Decree: 9}, FirstDecree: 10, LikelyLastDecree: 9, LastDecree: 73, Ballot: 1},
		})
	}
	worst := &diagnosis.Partitions[emptyPartition]
	worst.Survivors, worst.WaitingFor, worst.Loss.BestCopy, worst.Loss.FirstDecree = nil, []string{"n5", "n7"}, api.Point{}, 1
	return diagnosis
}

func TestPageRanksLossesAndKeepsTheFocus(t *testing.T) {
	leader, handler, path := newTestHandler(t)
	leader.diagnosis.Store(newMassDiagnosis(1100))
	shown := openPage(t, handler, path)
	shown.WaitForText("counts", "48,000 partitions")
	shown.WaitForText("triage", "Or nodes: n5 (0; 1 only copy; 9 writes), n3 (1,199)")
	shown.WaitForText("triage", "likely loses nothing1,199")
	shown.WaitForText("triage", "Command1100restarts empty9wait for n5 or n7salvor diagnose --partition 1100")

	// The reports are absent from a change of the nodes until the next diagnosis, which may follow an earlier one with the new text.
	const healthyNodeCount = `document.querySelectorAll(".node.healthy").length`
	earlierCount := shown.EvaluateExpression(healthyNodeCount)
	shown.WaitForValue(`(document.getElementById("report-500")?.focus(), document.activeElement.id)`, "report-500")
	leader.diagnosis.Store(newMassDiagnosis(1101))
	leader.hasRackReturned.Store(true)
	shown.WaitForValue(healthyNodeCount+" > "+earlierCount, "true")
	shown.WaitForValue(`triage.textContent.includes("Command1101restarts empty") && document.activeElement.id`, "report-500")

	require.NoError(t, chromedp.Do(shown.Tab, chromedp.EmulateViewport(390, 800)))
	require.Equal(t, "true", shown.EvaluateExpression(`triage.querySelector("h3").offsetTop < 400`), "the plan is on a phone's first screen")
}
