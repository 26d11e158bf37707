package web

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
)

func TestPageShowsWhatLimitsADiagnosis(t *testing.T) {
	leader, handler, path := newTestHandler(t)
	leader.diagnosis.Store(&api.Diagnosis{
		Unresponsive: []string{"n2"}, Conditions: []api.Condition{api.NewCondition(api.ConditionArchiveUnreadable, "n4", "access denied")},
		Partitions: []api.PartitionDiagnosis{{
			ID: 100, State: "dead", Verdict: "damaged", Survivors: []api.Survivor{{Node: "n4", DamagedEntries: 777}},
			Loss: &api.Loss{FirstDecree: 1, LastDecree: 9, Keys: []api.Text{api.Text("parcel")}},
		}},
	})
	shown := openPage(t, handler, path)
	shown.WaitForText("triage", "n4: access denied")
	shown.EvaluateExpression(`(input => { input.value = "1e2"; input.dispatchEvent(new Event("change")); })(document.getElementById("partition-number"))`)
	require.Equal(t, "#100", shown.EvaluateExpression("location.hash"))
	for _, expected := range []string{"n2 sent no complete evidence", "777", "there may be other keys"} {
		shown.WaitForText("partition", expected)
	}

	shown.EvaluateExpression(`(box => { box.checked = false; box.dispatchEvent(new Event("change")); })(document.getElementById("group"))`)
	shown.EvaluateExpression(`map.dispatchEvent(Object.defineProperties(new MouseEvent("mousemove"),
		{offsetX: {value: 1.5 * map.clientWidth / map.width}, offsetY: {value: 0}}))`)
	shown.WaitForText("hover", "1: healthy")
	leader.hasLostBlock.Store(true)
	shown.WaitForText("hover", "1: damaged")
}

func TestPageShowsUnknownValuesAsUnknownWithoutAQuorum(t *testing.T) {
	_, handler, path := newTestHandler(t)
	shown := openPage(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != path+"api/overview" {
			handler.ServeHTTP(writer, request)
			return
		}
		answer := httptest.NewRecorder()
		handler.ServeHTTP(answer, request)
		writer.WriteHeader(answer.Code)
		_, _ = writer.Write(bytes.Replace(answer.Body.Bytes(), []byte(`"provisional":false`), []byte(`"provisional":true`), 1))
	}), path)
	shown.WaitForText("latency", "unknown without a metadata leader")
	shown.WaitForText("rebuild", "Unknown without a metadata leader")
	require.Contains(t, shown.EvaluateExpression(`document.querySelector(".node.healthy").title`), "free space unknown")
}
