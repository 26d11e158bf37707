// Package webtest opens the web page in Chromium, for tests.
package webtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

// Timeout bounds every wait of a test. It only ends a hang, so it exceeds any stall of a busy machine.
const Timeout = 2 * time.Minute

// startBrowser returns a tab of a Chromium that can resolve no host name.
func startBrowser(t *testing.T) context.Context {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("chromium is not on PATH")
	}
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(context.Background(), 5*Timeout)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.WindowSize(1280, 900), chromedp.DisableGPU, chromedp.WSURLReadTimeout(Timeout),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return ctx
}

// Page is a tab that shows the page.
type Page struct {
	t   *testing.T
	Tab context.Context
}

// OpenPage opens url in a new browser. It skips the test if there is none, except in CI.
func OpenPage(t *testing.T, url string) *Page {
	tab := startBrowser(t)
	require.NoError(t, chromedp.Do(tab, chromedp.Navigate(url)))
	return &Page{t, tab}
}

// EvaluateExpression returns the value of a JavaScript expression as a string.
func (p *Page) EvaluateExpression(expression string) string {
	text, err := chromedp.Run(p.Tab, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(p.t, err)
	return text
}

// WaitForText returns the text of the element id, once it contains expected.
func (p *Page) WaitForText(id, expected string) (text string) {
	p.t.Helper()
	require.Eventually(p.t, func() bool {
		text = p.EvaluateExpression(fmt.Sprintf("document.getElementById(%q).textContent", id))
		return strings.Contains(text, expected)
	}, Timeout, 20*time.Millisecond, "#%s lacks %q", id, expected)
	return text
}

// WaitForValue waits until a JavaScript expression has the value expected.
func (p *Page) WaitForValue(expression, expected string) {
	p.t.Helper()
	require.Eventually(p.t, func() bool { return p.EvaluateExpression(expression) == expected },
		Timeout, 20*time.Millisecond, "%s is not %q", expression, expected)
}
