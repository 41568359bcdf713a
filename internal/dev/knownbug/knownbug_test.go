package knownbug_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/knownbug"
)

type outcomeRecorder struct {
	testing.TB
	outcome string
}

func (r *outcomeRecorder) Fatalf(string, ...any) { r.outcome = "failed" }
func (r *outcomeRecorder) Skipf(string, ...any)  { r.outcome = "skipped" }
func (r *outcomeRecorder) Logf(string, ...any)   { r.outcome = "logged" }

func TestOnlyTheKnownSymptomIsAccepted(t *testing.T) {
	for _, testCase := range []struct {
		violation                      error
		expected, expectedIntermittent string
	}{
		{errors.New("ref main is stale"), "skipped", "skipped"},
		{errors.New("connection refused"), "failed", "failed"},
		{nil, "failed", "logged"},
	} {
		recorder := &outcomeRecorder{TB: t}
		knownbug.ExpectFailure(recorder, testCase.violation, `ref \w+ is stale`)
		assert.Equal(t, testCase.expected, recorder.outcome, "violation %v", testCase.violation)

		recorder = &outcomeRecorder{TB: t}
		knownbug.ExpectIntermittentFailure(recorder, testCase.violation, `ref \w+ is stale`)
		assert.Equal(t, testCase.expectedIntermittent, recorder.outcome, "violation %v", testCase.violation)
	}
}
