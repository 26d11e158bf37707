package web

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// startBrowser returns a tab of a Chromium that can resolve no host name.
func startBrowser(t *testing.T) context.Context {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("chromium is not on PATH")
	}
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.WindowSize(1280, 900), chromedp.DisableGPU, chromedp.WSURLReadTimeout(time.Minute),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return ctx
}

// page is a tab that shows the page.
type page struct {
	t   *testing.T
	tab context.Context
}

func openPage(t *testing.T, handler http.Handler, path string) *page {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	tab := startBrowser(t)
	require.NoError(t, chromedp.Do(tab, chromedp.Navigate(server.URL+path)))
	return &page{t, tab}
}

func (p *page) evaluateExpression(expression string) string {
	text, err := chromedp.Run(p.tab, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(p.t, err)
	return text
}

// waitForText returns the text of the element id, once it contains expected.
func (p *page) waitForText(id, expected string) (text string) {
	p.t.Helper()
	require.Eventually(p.t, func() bool {
		text = p.evaluateExpression(fmt.Sprintf("document.getElementById(%q).textContent", id))
		return strings.Contains(text, expected)
	}, 30*time.Second, 20*time.Millisecond, "#%s lacks %q", id, expected)
	return text
}

func TestPageInChromium(t *testing.T) {
	t.Parallel()
	leader, handler, path := newTestHandler(t)
	shown := openPage(t, handler, path)
	tab, evaluateExpression, waitForText := shown.tab, shown.evaluateExpression, shown.waitForText

	waitForText("counts", "6,000 dead")
	waitForText("triage", "Racks: r1 (0), r3 (1)")
	waitForText("rebuild", "50.0 MB/s, about 40 s left, limited by n7")
	waitForText("latency", "3.5 ms")
	require.Equal(t, "200", evaluateExpression(`document.querySelectorAll(".node.dead").length`))
	require.Equal(t, "6000",
		evaluateExpression(
			`map.getContext("2d").getImageData(0, 0, map.width, map.height).data.filter((v, i) => i % 4 == 0 && v == 0xf0).length`))

	evaluateExpression(`map.dispatchEvent(new MouseEvent("mousemove",
		{clientX: map.getBoundingClientRect().x + 20, clientY: map.getBoundingClientRect().y + 20}))`)
	waitForText("hover", ": dead")

	require.NoError(t, chromedp.Do(tab, chromedp.Click(chromedp.ID("map"))))
	waitForText("partition", "decrees 1235 to 3400")
	waitForText("partition", "drop n4")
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
	t.Parallel()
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
	shown.waitForText("partition", "Kept: NOTHING")

	// The evidence changes, and the overview does not.
	leader.keptDecree.Store(22)
	require.NotContains(t, shown.waitForText("partition", "through decree 22"), "NOTHING")

	// The service stops answering.
	holdsAnswers.Store(true)
	require.NotContains(t, shown.waitForText("partition", "Out of date. No answer"), "Kept")
	require.Eventually(t, func() bool { return heldCount.Load() == 1 }, 30*time.Second, time.Millisecond)

	// A rack returns, and the answer from before that arrives last.
	leader.keptDecree.Store(33)
	holdsAnswers.Store(false)
	leader.hasRackReturned.Store(true)
	shown.waitForText("partition", "through decree 33")
	shown.evaluateExpression(`new MutationObserver(() => window.hasShownOld ||= partition.textContent.includes("decree 22"))
		.observe(partition, {childList: true, subtree: true})`)
	<-held
	leader.keptDecree.Store(44)
	shown.waitForText("partition", "through decree 44")
	require.Equal(t, "false", shown.evaluateExpression("window.hasShownOld"))

	leader.isRefusing.Store(true)
	require.NotContains(t, shown.waitForText("partition", "Out of date. Error: the service was rolled back"), "Kept")
	shown.waitForText("triage", "Out of date")
	leader.isRefusing.Store(false)
	require.NotContains(t, shown.waitForText("partition", "through decree 44"), "Out of date")
}
