package maintenancetest

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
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
	reports, err := StartInstance(t, FailWritesAfter(store, writeCount)).TryRecover(t.Context(), options)
	return reports, err == nil
}

// FailWritesAfter returns store as a process sees it that crashes after writeCount writes.
func FailWritesAfter(store objstore.Store, writeCount int64) objstore.Store {
	var attemptCount atomic.Int64
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind != objstore.KindGet && request.Kind != objstore.KindList && attemptCount.Add(1) > writeCount {
			return objstore.Response{}, errors.New("the process has crashed")
		}
		return send(ctx)
	})
}

// LacksSlots reports whether a dry run with options asks for --discard-missing-logs.
func LacksSlots(t testing.TB, store objstore.Store, options recovery.Options) bool {
	t.Helper()
	options.DryRun = true
	return slices.ContainsFunc(RequireRecover(t, store, options), func(report recovery.Report) bool {
		return strings.Contains(report.Damage, "--discard-missing-logs")
	})
}
