package mergequeue_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/checks"
)

// The state has receipts for only 64 requests. A search for an earlier copy would read every slot that an instance has skipped.
func TestKeyedReportSearchesNoSlotsAndAppliesOnce(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		report := func(s *server, requestID repostate.RequestID, name, state string) error {
			check := logevent.Check{Commit: newRootCommit().ID.String(), Name: name, State: state}
			_, err := checks.Report(t.Context(), s.Open(s.name), commit.Request{ID: requestID}, check)
			return err
		}
		for index := range 300 {
			require.NoError(t, report(s, repostate.RequestID(index+1), fmt.Sprint("check", index%75), []string{"success", "failure"}[min(index/75, 1)]))
		}
		time.Sleep(time.Minute)
		cold := startServer(t, s.store)
		cold.Sync(s.name)
		cold.Recorder.Reset()
		require.NoError(t, report(cold, 1000, "check1", "success"))
		slotReadCount := 0
		for _, request := range cold.Recorder.GetStats().Requests {
			if request.Kind == objstore.KindGet && strings.Contains(request.Key, "/slots/") {
				slotReadCount++
			}
		}
		require.Less(t, slotReadCount, 10)

		require.ErrorIs(t, report(cold, 1, "check0", "success"), commit.ErrChangedAgain)
		require.Equal(t, repostate.CheckFailure, cold.Sync(s.name).GetCheck(newRootCommit().ID, "check0").State)
	})
}
