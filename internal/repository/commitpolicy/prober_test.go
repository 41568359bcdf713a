package commitpolicy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNoTimerRunsWhileLaterSlotsWaitForAStalledProbe(t *testing.T) {
	const latency = 100 * time.Millisecond
	start, policy := time.Unix(0, 0), NewCooperative(NewDefaultTuning())
	observation := &Observation{
		Now: start, Latency: Latency{Read: latency, Write: latency, List: latency},
		Log: Log{Slot: 3, Head: 9, WrittenAt: start, FreshAt: start}, Backlog: Backlog{StoredCount: 3, Since: start},
	}
	for {
		switch action := policy.ChooseAction(observation); {
		case action.Kind == Wait && action.Until.IsZero():
			return
		case action.Kind == Wait:
			observation.Now = action.Until
			require.Less(t, observation.Now.Sub(start), 10*latency)
		case action.Slot > observation.Log.Slot+1 && action.Slot <= observation.Log.Head:
			policy.HandleResult(action, Result{EndedAt: observation.Now})
		}
	}
}
