package process

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/operator/web/webtest"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// startWebServer runs `salvor web` until the test ends, and returns its URL.
func (c *cluster) startWebServer(port string) (*exec.Cmd, *url.URL) {
	command := exec.CommandContext(c.t.Context(), os.Args[0], "web", "--json", "--port", port, "--cluster", c.GetClusterFile())
	output, err := command.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Wait() }) // The end of the context kills it.
	var result struct{ URL string }
	require.NoError(c.t, json.NewDecoder(output).Decode(&result))
	address, err := url.Parse(result.URL)
	require.NoError(c.t, err)
	return command, address
}

// printReport returns the text of a command, in which each run of white space is one space.
func (c *cluster) printReport(arguments ...string) string {
	output, _ := exec.CommandContext(c.t.Context(), os.Args[0], append(arguments, "--cluster", c.GetClusterFile())...).Output()
	return strings.Join(strings.Fields(string(output)), " ")
}

// findDisagreement returns a text that the page and the commands do not share, or "".
func (c *cluster) findDisagreement(page *webtest.Page) string {
	if notice := page.EvaluateExpression(`document.querySelector(".outdated-notice, .stale #alarms")?.textContent ?? ""`); notice != "" {
		return notice
	}
	printed := c.printReport("status") + c.printReport("diagnose") + c.printReport("diagnose", "--partition", "0")
	shown := page.EvaluateExpression(`[
		...[...counts.querySelectorAll("span")].map((count) => count.textContent.replace("among them ", "")).filter((text) => text !== "0 damaged"),
		...[...triage.querySelectorAll("tr")].filter((row) => row.cells[1].textContent === "unproven")
			.map(({cells}) => [0, 1, 3, 2].map((index) => cells[index].textContent).join(" ")),
		...[...partition.querySelectorAll("b, .fact, #timeline td")].map((element) => element.lastChild.textContent),
	].join("\n")`)
	for text := range strings.SplitSeq(shown, "\n") {
		if !strings.Contains(printed, advancingTimePattern.Split(text, 2)[0]) {
			return text
		}
	}
	body := page.EvaluateExpression("document.body.textContent")
	for _, text := range []string{"No partition is dead or damaged", "Power on in this order", "Loss report", "PROVISIONAL"} {
		if strings.Contains(printed, text) != strings.Contains(body, text) {
			return text
		}
	}
	return ""
}

// advancingTimePattern ends the compared part of a text, since the end of a loss report's time window advances, as
// does the time of silence in a provisional one.
var advancingTimePattern = regexp.MustCompile(`\.\d{3}Z|silent by \d`)

func TestPageAgreesWithTheCommandsThroughAPowerEvent(t *testing.T) {
	t.Parallel()
	c := startZonedCluster(t, 3)
	_, port, _ := strings.Cut(porttest.ReserveAddress(t), ":")
	server, address := c.startWebServer(port)
	page := webtest.OpenPage(t, address.String()+"#0")
	requireAgreement := func(id, expected string) {
		t.Helper()
		page.WaitForText(id, expected)
		require.EventuallyWithT(t, func(collected *assert.CollectT) { assert.Empty(collected, c.findDisagreement(page)) },
			testTimeout, 100*time.Millisecond)
	}
	requireAgreement("counts", "64 healthy")

	require.NoError(t, c.CutPower(fault.PowerCut{}, "nodes", "m0", "m1"))
	requireAgreement("alarms", "no metadata quorum: power on at least 1 of m0 (zone z0")

	require.NoError(t, c.Start("m0", "n0"))
	requireAgreement("updated", "Metadata leader m")

	require.NoError(t, c.Start("all"))
	requireAgreement("counts", "64 healthy")

	require.NoError(t, server.Process.Signal(syscall.SIGSTOP))
	require.NoError(t, c.Kill("nodes"))
	page.WaitForText("alarms", "The page is out of date")
	require.NoError(t, server.Process.Signal(syscall.SIGCONT))
	requireAgreement("counts", "64 dead")

	require.NoError(t, server.Process.Signal(os.Interrupt))
	require.NoError(t, server.Wait())
	c.startWebServer(address.Port())
	page.WaitForText("alarms", "was restarted")

	_, address = c.startWebServer("0")
	response, err := http.Get(address.String())
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}
