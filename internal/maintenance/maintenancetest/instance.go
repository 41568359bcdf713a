// Package maintenancetest runs server instances on a memory store inside
// testing/synctest, and pauses them at chosen store requests.
package maintenancetest

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// StoreLatency is the virtual duration of each store request.
const StoreLatency = 50 * time.Millisecond

// Instance is one process, with its own caches and request counts.
type Instance struct {
	*maintenance.Maintainer
	Recorder *storetest.Recorder
	Node     *node.Node

	t      testing.TB
	pauser *pauser
}

// StartInstance returns a cold instance that ends with the test.
func StartInstance(t testing.TB, store objstore.Store) *Instance {
	return StartInstanceWithOptions(t, store, node.Options{})
}

// StartInstanceWithOptions is StartInstance for a node with options.
func StartInstanceWithOptions(t testing.TB, store objstore.Store, options node.Options) *Instance {
	options.Logger, options.Maintenance.ThreadCount = slog.New(slog.NewTextHandler(t.Output(), nil)), 1
	i := &Instance{t: t, pauser: &pauser{}}
	i.Recorder = storetest.NewRecorder(objstore.Intercept(store, i.pauser.interceptRequest), StoreLatency)
	var err error
	i.Node, err = node.New(i.Recorder, options)
	require.NoError(t, err)
	i.Maintainer = i.Node.Maintainer
	t.Cleanup(i.Stop)
	return i
}

// Stop ends the instance's background work.
func (i *Instance) Stop() { i.Node.Close() }

// Open returns the instance's view of a repository.
func (i *Instance) Open(name reponame.Name) *repository.Repository {
	return i.Node.Repositories.Open(name)
}

// Sync returns the current state of a repository.
func (i *Instance) Sync(name reponame.Name) *repostate.State {
	state, err := i.Open(name).Log.ReadState(i.t.Context(), repolog.Fresh)
	require.NoError(i.t, err)
	return state
}

// SyncExpanded is Sync for a state with every sealed pack.
func (i *Instance) SyncExpanded(name reponame.Name) *repostate.State {
	state, err := i.Open(name).ReadExpandedState(i.t.Context())
	require.NoError(i.t, err)
	return state
}

// Submit requires operation, validated on the current state, to be accepted.
func (i *Instance) Submit(name reponame.Name, operation repostate.Operation) repolog.Result {
	operation.ValidatedAt = i.Sync(name).Slot
	result, err := i.Open(name).Log.Submit(i.t.Context(), operation, nil)
	require.NoError(i.t, err)
	require.Equal(i.t, repostate.Verdict{}, result.Verdict)
	return result
}

// TryCollect collects one repository.
func (i *Instance) TryCollect(ctx context.Context, name reponame.Name, policy maintenance.Policy) (report maintenance.Report, err error) {
	_, err = i.Collect(ctx, name, policy, maintenance.Observer{OnReport: func(result maintenance.Report, _ error) { report = result }})
	return report, err
}

// RequireCollect requires the collection of one repository to succeed.
func (i *Instance) RequireCollect(name reponame.Name, policy maintenance.Policy) maintenance.Report {
	report, err := i.TryCollect(i.t.Context(), name, policy)
	require.NoError(i.t, err)
	return report
}

// Verify checks a repository. The instance must not have read its packs.
func (i *Instance) Verify(name reponame.Name) (verify.Report, error) {
	return verify.Check(i.t.Context(), name, verify.Options{Store: i.Recorder, Logs: i.Node.Logs, Objects: i.Node.Objects})
}

// RequireIntact requires that a cold instance finds no damage in a repository.
func RequireIntact(t testing.TB, store objstore.Store, name reponame.Name) verify.Report {
	t.Helper()
	report, err := StartInstance(t, store).Verify(name)
	require.NoError(t, err)
	require.Empty(t, report.Problems)
	return report
}

// ListKeys returns the keys under prefix.
func ListKeys(t testing.TB, store objstore.Store, prefix string) []string {
	var keys []string
	for info, err := range objstore.ListAll(t.Context(), store, objstore.ListQuery{Prefix: prefix}) {
		require.NoError(t, err)
		keys = append(keys, info.Key)
	}
	return keys
}
