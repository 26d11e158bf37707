package web

import (
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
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

func TestPageInChromium(t *testing.T) {
	leader, handler, path := newTestHandler(t)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	tab := startBrowser(t)
	evaluateExpression := func(expression string) string {
		text, err := chromedp.Run(tab, chromedp.Evaluate[string]("String("+expression+")"))
		require.NoError(t, err)
		return text
	}
	waitForText := func(id, expected string) {
		t.Helper()
		require.Eventually(t, func() bool {
			return evaluateExpression(fmt.Sprintf("document.getElementById(%q).textContent.includes(%q)", id, expected)) == "true"
		}, 30*time.Second, 20*time.Millisecond, "#%s lacks %q", id, expected)
	}

	require.NoError(t, chromedp.Do(tab, chromedp.Navigate(server.URL+path)))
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
