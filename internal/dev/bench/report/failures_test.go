package report

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestFrequentFailuresHideNoOtherKind(t *testing.T) {
	var run Run
	for index := range 1000 {
		run.AddFailure(fmt.Errorf("push: refs/heads/agent-%d: timeout", index))
	}
	run.AddFailure(errors.New("pack lacks an object"))

	assert.Equal(t, 1001, run.FailureCount)
	assert.Len(t, run.Failures, maxMessagesPerKind+1)
	assert.Contains(t, run.Failures, "pack lacks an object")
}
