package chaos

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/historycheck"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/process/exitcode"
)

func TestCollectorFailureNeedsACause(t *testing.T) {
	const name, unavailable = "chaos/app", "object store is unavailable"
	traffic := NewTraffic(TrafficOptions{URLs: []string{"a"}})
	traffic.operations = []*historycheck.Operation{
		{Kind: historycheck.KindList, Repository: name, Return: 1, Outcome: historycheck.OutcomeOK},
		{Kind: historycheck.KindPush, Repository: name, Return: 2, Outcome: historycheck.OutcomeUnknown},
		{Kind: historycheck.KindPush, Repository: "chaos/other", Return: 3, Outcome: historycheck.OutcomeOK},
		{Kind: historycheck.KindPush, Repository: name, Return: 10, Outcome: historycheck.OutcomeOK},
	}
	traffic.faultPeriods = []*faultPeriod{{kind: faultBlocksStore, start: 20, end: 30}, {kind: faultBlocksStore, url: "a", start: 40, end: 50}}
	worker := &faultWorker{Injector: &Injector{Traffic: traffic, counts: map[string]int{}}, deadline: time.Now().Add(24 * time.Hour)}
	failure, notFound := fmt.Sprint("exit ", exitcode.Failure), fmt.Sprint("exit ", exitcode.NotFound)
	changed := maintenance.ErrRepositoryChanged.Error()
	for _, test := range []struct {
		run            collectorRun
		script, output string
		isExplained    bool
	}{
		{collectorRun{start: 9}, failure, changed + " after slot 0,", true},
		{collectorRun{start: 11}, failure, changed + " after slot 0,", false},
		{collectorRun{start: 9}, failure, changed + " after slot 1,", false},
		{collectorRun{start: 9}, notFound, "", true},
		{collectorRun{start: 11}, notFound, "", false},
		{collectorRun{start: 30}, failure, unavailable, true},
		{collectorRun{start: 31}, failure, unavailable, false},
		{collectorRun{start: 31, wasPaused: true}, failure, unavailable, true},
		{collectorRun{wasKilled: true}, "kill -KILL $$", "", true},
		{collectorRun{}, "kill -KILL $$", "", false},
	} {
		test.run.repository = Repository{Name: name, IsPurged: true}
		err := worker.checkCollectorResult(t.Context(), test.run, exec.CommandContext(t.Context(), "sh", "-c", test.script).Run(), test.output)
		assert.Equal(t, test.isExplained, err == nil, "%+v: %v", test, err)
	}
}
