package commitpolicy

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWakeupsGrowWithTheLogarithmOfAStall(t *testing.T) {
	const latency, stallDuration, maxWakeupCount = 100 * time.Millisecond, 30 * 24 * time.Hour, 4000
	start := time.Unix(0, 0)
	for name, log := range map[string]Log{
		"later slots wait for a stalled probe": {Slot: 3, Head: 9, WrittenAt: start, FreshAt: start},
		"a former combiner is behind":          {Slot: 11, Head: 13, IsOwn: true, Mark: Mark{IsCombining: true}, WrittenAt: start.Add(-9 * time.Second), FreshAt: start},
	} {
		for _, storedCount := range []int{1, 3} {
			policy := NewCooperative(NewDefaultTuning())
			observation := &Observation{Now: start, Latency: Latency{Read: latency, Write: latency, List: latency}, Log: log, Backlog: Backlog{StoredCount: storedCount, Since: start}}
			for wakeupCount := 0; observation.Now.Sub(start) < stallDuration; {
				switch action := policy.ChooseAction(observation); {
				case action.Kind == Wait:
					observation.Now, wakeupCount = cmp.Or(action.Until, start.Add(stallDuration)), wakeupCount+1
					require.Less(t, wakeupCount, maxWakeupCount, name)
				case action.Slot > log.Slot+1 && action.Slot <= log.Head:
					policy.HandleResult(action, Result{EndedAt: observation.Now})
				}
			}
		}
	}
}
