package maintenancetest

import (
	"context"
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
