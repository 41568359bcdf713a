package chaos

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/historycheck"
)

func TestFailureNeedsFaultOfItsKindInstanceAndTime(t *testing.T) {
	const refused, unavailable = "connect: connection refused", "the object store is unavailable; nothing was changed; retry the push"
	synctest.Test(t, func(t *testing.T) {
		traffic := NewTraffic(TrafficOptions{URLs: []string{"a", "b"}})
		for _, fault := range []faultPeriod{{kind: faultStopsInstance, url: "a"}, {kind: faultBlocksStore}} { // From 100 to 200 s, and from 300 to 400 s.
			time.Sleep(100 * time.Second)
			endFault := traffic.startFault(fault.kind, fault.url)
			time.Sleep(100 * time.Second)
			endFault()
		}
		for _, test := range []struct {
			url, message string
			second       int
			isExplained  bool
		}{
			{"a", refused, 150, true}, {"b", refused, 150, false}, {"a", refused, 50, false}, {"a", refused, 210, false}, {"a", refused, 350, false},
			{"b", unavailable, 350, true}, {"b", unavailable, 410, true}, {"b", unavailable, 420, false}, {"b", unavailable, 150, false},
			{"a", "context deadline exceeded", 150, true}, {"a", "context deadline exceeded", 250, false},
			{"a", "HTTP status 502: bad gateway", 350, false}, {"a", "the server could not complete the push; nothing was changed", 350, false},
			{"a", errStalled.Error(), 50, true}, {"a", errAbandoned.Error() + ": context deadline exceeded", 50, true},
		} {
			call := time.Duration(test.second) * time.Second
			traffic.operations = []*historycheck.Operation{
				{Instance: test.url, Call: call, Return: call + time.Second, Outcome: historycheck.OutcomeUnknown, Error: test.message},
			}
			assert.Equal(t, test.isExplained, len(traffic.ListUnexplainedFailures()) == 0, "%+v", test)
		}
	})
}
