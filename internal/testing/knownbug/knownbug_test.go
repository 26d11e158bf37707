package knownbug

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type failureRecorder struct {
	testing.TB
	failureCount int
}

func (r *failureRecorder) Errorf(string, ...any) { r.failureCount++ }

func (r *failureRecorder) Logf(string, ...any) {}

func TestOnlyUnexpectedPassFails(t *testing.T) {
	recorder := &failureRecorder{TB: t}
	ExpectSymptom(recorder, 1, true, "symptom")
	AllowSymptom(recorder, 1, true, "symptom")
	AllowSymptom(recorder, 1, false, "symptom")
	require.Zero(t, recorder.failureCount)
	ExpectSymptom(recorder, 1, false, "symptom")
	require.Equal(t, 1, recorder.failureCount)
}
