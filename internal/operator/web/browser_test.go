package web

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/operator/web/webtest"
)

// openPage is for tests that do not run in parallel. A page shows nothing while its overview takes longer than its timeouts, and
// with the race detector, each poll of each page costs about a second of CPU time.
func openPage(t *testing.T, handler http.Handler, path string) *webtest.Page {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return webtest.OpenPage(t, server.URL+path)
}

func TestPageInChromium(t *testing.T) {
	leader, handler, path := newTestHandler(t)
	shown := openPage(t, handler, path)
	tab, evaluateExpression, waitForText := shown.Tab, shown.EvaluateExpression, shown.WaitForText

	waitForText("counts", "6,000 dead")
	waitForText("triage", "Racks: r1 (0; 1 only copy), r3 (1)")
	waitForText("rebuild", "50.0 MB/s, about 40 s left, limited by n7")
	waitForText("waits", "Waiting partitions: 7 start a third copy")
	waitForText("latency", "3.5 ms")
	waitForText("members", "m0 voter, alive")
	waitForText("members", "m1 standby, down")
	require.Equal(t, "200", evaluateExpression(`document.querySelectorAll(".node.dead").length`))
	require.Equal(t, "6000",
		evaluateExpression(
			`map.getContext("2d").getImageData(0, 0, map.width, map.height).data.filter((v, i) => i % 4 == 0 && v == 0xf0).length`))

	evaluateExpression(`map.dispatchEvent(new MouseEvent("mousemove",
		{clientX: map.getBoundingClientRect().x + 20, clientY: map.getBoundingClientRect().y + 20}))`)
	waitForText("hover", ": dead")

	require.NoError(t, chromedp.Do(tab, chromedp.Click(chromedp.ID("map"))))
	waitForText("partition", "decrees 1235 to 3400")
	waitForText("partition", "drop, without n4")
	waitForText("partition", markupKey)
	require.Equal(t, "0", evaluateExpression(`document.querySelectorAll("#partition img, .loss b").length`))
	require.Equal(t, "Salvor", evaluateExpression("document.title"))

	evaluateExpression(`document.getElementById("partition-number").value = ""`)
	require.NoError(t, chromedp.Do(tab, chromedp.Focus(chromedp.ID("partition-number")), chromedp.KeyEvent("47999\r")))
	waitForText("partition", "Partition 47999 is dead")

	leader.isRefusing.Store(true)
	waitForText("alarms", "The page is out of date. Error: the service was rolled back")
}

func TestPageNeverShowsAnOutdatedLossReport(t *testing.T) {
	leader, handler, path := newTestHandler(t)
	// While holdsAnswers is set, each answer about a partition is computed, and waits for a receive from held.
	var holdsAnswers atomic.Bool
	var heldCount atomic.Int64
	held := make(chan struct{})
	shown := openPage(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isHeld, answer := strings.HasSuffix(request.URL.Path, "/partition") && holdsAnswers.Load(), httptest.NewRecorder()
		handler.ServeHTTP(answer, request)
		if isHeld {
			heldCount.Add(1)
			select {
			case held <- struct{}{}:
			case <-t.Context().Done():
			}
		}
		maps.Copy(writer.Header(), answer.Header())
		writer.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(writer)
	}), path+"#8")
	shown.WaitForText("partition", "Kept: NOTHING")

	// The evidence changes, and the overview does not.
	leader.keptDecree.Store(22)
	require.NotContains(t, shown.WaitForText("partition", "through decree 22"), "NOTHING")

	// The service stops answering.
	holdsAnswers.Store(true)
	require.NotContains(t, shown.WaitForText("partition", "Out of date. No answer"), "Kept")
	require.Eventually(t, func() bool { return heldCount.Load() > 0 }, webtest.Timeout, time.Millisecond)

	// A rack returns, and the answer from before that arrives last.
	leader.keptDecree.Store(33)
	holdsAnswers.Store(false)
	leader.hasRackReturned.Store(true)
	shown.WaitForText("partition", "through decree 33")
	shown.EvaluateExpression(`new MutationObserver(() => window.hasShownOld ||= partition.textContent.includes("decree 22"))
		.observe(partition, {childList: true, subtree: true})`)
	<-held
	leader.keptDecree.Store(44)
	shown.WaitForText("partition", "through decree 44")
	require.Equal(t, "false", shown.EvaluateExpression("window.hasShownOld"))

	leader.isRefusing.Store(true)
	require.NotContains(t, shown.WaitForText("partition", "Out of date. Error: the service was rolled back"), "Kept")
	shown.WaitForText("triage", "Out of date")
	leader.isRefusing.Store(false)
	require.NotContains(t, shown.WaitForText("partition", "through decree 44"), "Out of date")
}

func TestIncident66PageFollowsDamagedPartitions(t *testing.T) {
	leader, handler, path := newTestHandler(t)
	leader.isRecovered.Store(true)
	shown := openPage(t, handler, path)
	shown.WaitForText("triage", "No partition is dead or damaged")
	shown.WaitForText("counts", "0 damaged")

	leader.isRecovered.Store(false)
	leader.hasLostBlock.Store(true)
	shown.WaitForText("counts", "1 damaged")
	require.NotContains(t, shown.WaitForText("triage", "Verdict"), "No partition")
}
