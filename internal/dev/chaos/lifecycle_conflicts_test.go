package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/historycheck"
	commitpkg "github.com/veltrane/packlog/internal/repository/commit"
)

func TestRefusalOfALateLifecycleChangeNeedsAConflict(t *testing.T) {
	const name = "chaos/lifecycle-abc"
	const ok, unknown, recent, old = historycheck.OutcomeOK, historycheck.OutcomeUnknown, 50 * time.Second, 40 * time.Second
	for _, test := range []struct {
		refusedKind historycheck.Kind
		other       historycheck.Operation
		isExplained bool
	}{
		{historycheck.KindDelete, historycheck.Operation{Kind: historycheck.KindRestore, Repository: name, Outcome: ok, Return: recent}, true},
		{historycheck.KindDelete, historycheck.Operation{Kind: historycheck.KindRename, Repository: name + "-7", Outcome: ok, Return: recent}, true},
		{historycheck.KindDelete, historycheck.Operation{Kind: historycheck.KindDelete, Repository: name, Outcome: unknown, Return: old, Error: errStalled.Error()}, true},
		{historycheck.KindRestoreRef, historycheck.Operation{Kind: historycheck.KindSequentialPush, Repository: name, Outcome: ok, Return: recent}, true},
		{historycheck.KindDelete, historycheck.Operation{Kind: historycheck.KindRestore, Repository: name, Outcome: ok, Return: old}, false},
		{historycheck.KindDelete, historycheck.Operation{Kind: historycheck.KindRename, Repository: name + "-7", Outcome: ok, Return: old}, false},
		{historycheck.KindDelete, historycheck.Operation{Kind: historycheck.KindRestore, Repository: "chaos/lifecycle-def", Outcome: ok, Return: recent}, false},
		{historycheck.KindDelete, historycheck.Operation{Kind: historycheck.KindSequentialPush, Repository: name, Outcome: ok, Return: recent}, false},
		{historycheck.KindConfigure, historycheck.Operation{Kind: historycheck.KindSequentialPush, Repository: name, Outcome: ok, Return: recent}, false},
	} {
		traffic := NewTraffic(TrafficOptions{})
		traffic.faultPeriods = []*faultPeriod{{start: recent, end: time.Minute}}
		traffic.operations = []*historycheck.Operation{
			{Kind: historycheck.KindSequentialPush, Repository: name, Outcome: ok}, &test.other,
			{Kind: test.refusedKind, Repository: name, Outcome: unknown, Call: 55 * time.Second, Return: time.Minute, Error: "unavailable: " + commitpkg.ErrUnorderedChange.Error()},
		}
		assert.Equal(t, test.isExplained, len(traffic.ListUnexplainedFailures()) == 0, "%s after %s", test.refusedKind, &test.other)
	}
}
