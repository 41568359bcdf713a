package bench

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestStallDropsTheBacklogButNoFirstPush(t *testing.T) {
	const agentCount, rate = 2, 4
	getDueTime := (&Sustained{Agents: agentCount, Duration: time.Second}).planPushes(NewHarness("sustained", Options{}, io.Discard), rate)
	for number := range rate {
		_, isDue := getDueTime(time.Now().Add(-time.Hour), number)
		assert.Equal(t, number < agentCount, isDue, "push %d", number)
	}
}
