package maintenancetest

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// TryRecover runs `packlog recover` in this instance, which must be cold.
func (i *Instance) TryRecover(ctx context.Context, options recovery.Options) (reports []recovery.Report, _ error) {
	options.Store, options.Objects = i.Recorder, i.Node.Objects
	options.OnReport = func(report recovery.Report) error {
		reports = append(reports, report)
		return nil
	}
	_, err := recovery.Run(ctx, options)
	return reports, err
}

// RequireRecover requires that a cold instance runs `packlog recover` to its end.
func RequireRecover(t testing.TB, store objstore.Store, options recovery.Options) []recovery.Report {
	t.Helper()
	reports, err := StartInstance(t, store).TryRecover(t.Context(), options)
	require.NoError(t, err)
	return reports
}

// RecoverUntilCrash runs `packlog recover` in a cold instance that crashes after writeCount writes. It reports whether the run has finished.
func RecoverUntilCrash(t testing.TB, store objstore.Store, options recovery.Options, writeCount int64) (reports []recovery.Report, isFinished bool) {
	var attemptCount atomic.Int64
	crashing := objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind != objstore.KindGet && request.Kind != objstore.KindList && attemptCount.Add(1) > writeCount {
			return objstore.Response{}, errors.New("the process has crashed")
		}
		return send(ctx)
	})
	reports, err := StartInstance(t, crashing).TryRecover(t.Context(), options)
	return reports, err == nil
}

// ListMissingLogs returns the names for which a dry run with options asks for --discard-missing-logs. Each must lack its first slot.
func ListMissingLogs(t testing.TB, store objstore.Store, options recovery.Options) (names []reponame.Name) {
	t.Helper()
	options.DryRun = true
	for _, report := range RequireRecover(t, store, options) {
		if strings.Contains(report.Damage, "--discard-missing-logs") {
			names = append(names, report.Repository)
			require.Empty(t, ListKeys(t, store, keys.GetSlotKey(report.Repository, 1)), report.Damage)
		}
	}
	return names
}

// HasMissingLog reports whether ListMissingLogs returns a name. That name must have no slot.
func HasMissingLog(t testing.TB, store objstore.Store, options recovery.Options) bool {
	t.Helper()
	names := ListMissingLogs(t, store, options)
	for _, name := range names {
		require.Empty(t, ListKeys(t, store, keys.GetSlotsPrefix(name)), "recover asks for --discard-missing-logs")
	}
	return len(names) > 0
}

// ListModificationTimes returns the original modification time of each key of store.
func ListModificationTimes(t testing.TB, store objstore.Store) map[string]time.Time {
	t.Helper()
	times := make(map[string]time.Time)
	for info, err := range objstore.ListAll(t.Context(), store, objstore.ListQuery{}) {
		require.NoError(t, err)
		times[info.Key], err = objstore.ReadOriginalTime(t.Context(), store, info)
		require.NoError(t, err)
	}
	return times
}

// ReportOriginalTimes returns store as a copy in which rclone has recorded originalTimes.
func ReportOriginalTimes(store objstore.Store, originalTimes map[string]time.Time) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if originalTime, isCopied := originalTimes[request.Key]; isCopied && request.Kind == objstore.KindGet {
			objstore.ReportOriginalTime(ctx, originalTime)
		}
		return send(ctx)
	})
}
