package backup_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/check"
	"github.com/veltrane/packlog/internal/maintenance/backup/prune"
	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

const (
	project reponame.Name = "acme/project"
	fork    reponame.Name = "acme/fork"
	other   reponame.Name = "zeta/other"
)

var (
	// zeroGrace deletes replaced packs at once, and purgePolicy also unreachable objects.
	zeroGrace   = maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true}
	purgePolicy = maintenance.Policy{Exhaustive: true}
	noCommit    maintenancetest.Commit
)

// fixture is a bucket with one instance, and its backup.
type fixture struct {
	*maintenancetest.Instance
	t              *testing.T
	source, backup objstore.Store
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t, objstore.NewMemory(), objstore.NewMemory())) })
}

func newFixture(t *testing.T, source, backup objstore.Store) *fixture {
	return &fixture{Instance: maintenancetest.StartInstance(t, source), t: t, source: source, backup: backup}
}

// pushBranch creates a branch whose only file holds the names of the repository and the branch.
func (f *fixture) pushBranch(name reponame.Name, branch string) maintenancetest.Commit {
	commit := maintenancetest.NewCommit(string(name) + branch)
	f.Push(name, branch, noCommit, commit)
	return commit
}

func (f *fixture) forkRepository(source, target reponame.Name) {
	_, err := f.Node.Admin.Fork(f.t.Context(), "tester", source, target)
	require.NoError(f.t, err)
}

func (f *fixture) renameRepository(source, target reponame.Name) {
	_, err := f.Node.Admin.Rename(f.t.Context(), "tester", source, target)
	require.NoError(f.t, err)
}

func (f *fixture) deleteRepository(name reponame.Name) {
	_, err := f.Node.Admin.Delete(f.t.Context(), "tester", name)
	require.NoError(f.t, err)
}

// storeLFSObject stores content for the repository of state, and returns the operation that registers it.
func storeLFSObject(ctx context.Context, store objstore.Store, name reponame.Name, state *repostate.State, content string) (repostate.Operation, error) {
	lfsObject := state.NewLFSObject(name, fmt.Sprintf("%x", sha256.Sum256([]byte(content))), int64(len(content)))
	addition := &repostate.AddLFSObjects{Objects: []repostate.LFSObject{lfsObject}}
	return repostate.Operation{ValidatedAt: state.Slot, AddLFSObjects: addition},
		store.Put(ctx, lfsObject.LFSPrefix+lfsObject.OID, objstore.NewBody([]byte(content)))
}

func (f *fixture) addLFSObject(name reponame.Name, content string) {
	operation, err := storeLFSObject(f.t.Context(), f.source, name, f.Sync(name), content)
	require.NoError(f.t, err)
	f.Submit(name, operation)
}

func newCaptureOptions() capture.Options {
	return capture.Options{Source: archive.Source{URL: "s3://source"}, ExportRevocations: revocation.ExportList}
}

// createSnapshot requires a snapshot without problems.
func (f *fixture) createSnapshot() capture.Result {
	f.t.Helper()
	result := f.createDamagedSnapshot()
	require.Empty(f.t, result.Problems)
	return result
}

func (f *fixture) createDamagedSnapshot() capture.Result {
	f.t.Helper()
	result, err := capture.Create(f.t.Context(), objstore.WithoutWrites(f.source), f.backup, newCaptureOptions())
	require.NoError(f.t, err)
	return result
}

func (f *fixture) newRestoreOptions(snapshotNumber uint64) restore.BucketOptions {
	return restore.BucketOptions{
		SnapshotNumber: snapshotNumber,
		Revocations:    restore.Revocations{Export: revocation.ExportList, Import: revocation.NewListImporter(new(objstore.Clock)), Covers: revocation.CoversList},
		OpenSource: func(context.Context, archive.Source) (objstore.Store, error) {
			return objstore.WithoutWrites(f.source), nil
		},
	}
}

func (f *fixture) restoreDamagedSnapshot(snapshotNumber uint64) (objstore.Store, restore.BucketResult) {
	f.t.Helper()
	target := objstore.NewMemory()
	result, err := restore.RestoreBucket(f.t.Context(), objstore.WithoutWrites(f.backup), target, f.newRestoreOptions(snapshotNumber))
	require.NoError(f.t, err)
	return target, result
}

// restoreSnapshot returns a new bucket, which must be intact.
func (f *fixture) restoreSnapshot(snapshotNumber uint64) objstore.Store {
	f.t.Helper()
	target, result := f.restoreDamagedSnapshot(snapshotNumber)
	require.Empty(f.t, result.Problems)
	requireAllIntact(f.t, target)
	return target
}

// requireCurrentSnapshot requires that the newest snapshot is intact, and restores every log of the source.
func (f *fixture) requireCurrentSnapshot() {
	f.t.Helper()
	require.Empty(f.t, f.verifySnapshot(check.Options{}))
	requireSameLogs(f.t, f.source, f.restoreSnapshot(0))
}

func (f *fixture) verifySnapshot(options check.Options) []archive.Problem {
	result, err := check.VerifySnapshot(f.t.Context(), objstore.WithoutWrites(f.backup), options)
	require.NoError(f.t, err)
	return result.Problems
}

func (f *fixture) pruneBackup(keptCount int) prune.Result {
	result, err := prune.PruneBackup(f.t.Context(), f.backup, prune.Options{Policy: prune.Policy{KeepLast: keptCount}})
	require.NoError(f.t, err)
	return result
}

func (f *fixture) restoreRepository(ctx context.Context, name, target reponame.Name) (restore.RepositoryResult, error) {
	return restore.RestoreRepository(ctx, objstore.WithoutWrites(f.backup), restore.RepositoryOptions{
		Name: name, Target: f.Open(target), TargetStore: f.Node.Store, Maintainer: f.Maintainer,
	})
}

func listLogNames(t testing.TB, store objstore.Store) (names []reponame.Name) {
	for _, key := range maintenancetest.ListKeys(t, store, keys.LogRoot) {
		name, _ := keys.ParseRepository(key)
		names = append(names, name)
	}
	return slices.Compact(names)
}

func readSlots(t testing.TB, store objstore.Store, name reponame.Name) (slots [][]byte) {
	for {
		data, err := store.Get(t.Context(), keys.GetSlotKey(name, uint64(len(slots)+1)), objstore.Range{})
		if err != nil {
			require.ErrorIs(t, err, objstore.ErrNotFound)
			return slots
		}
		slots = append(slots, data)
	}
}

// replayLog returns the state of a log without a delay and without a checkpoint.
func replayLog(t testing.TB, store objstore.Store, name reponame.Name) *repostate.State {
	state := new(repostate.State)
	for _, data := range readSlots(t, store, name) {
		record, err := repostate.DecodeRecord(data, state.Slot+1)
		require.NoError(t, err)
		require.NoError(t, record.LoadRefFiles(logstore.NewRefFileReader(t.Context(), store)))
		state = state.Apply(record)
	}
	return state
}

func listRefs(state *repostate.State) map[string]object.ID {
	refs := make(map[string]object.ID)
	for ref := range state.MustViewRefs().All() {
		refs[ref.Name] = ref.ID
	}
	return refs
}

func requireSameLogs(t testing.TB, expected, actual objstore.Store) {
	t.Helper()
	require.Equal(t, listLogNames(t, expected), listLogNames(t, actual))
	for _, name := range listLogNames(t, expected) {
		require.Equal(t, readSlots(t, expected, name), readSlots(t, actual, name), name)
	}
}

func requireAllIntact(t testing.TB, store objstore.Store) {
	t.Helper()
	for _, name := range listLogNames(t, store) {
		if replayLog(t, store, name).Sequence > 0 {
			maintenancetest.RequireIntact(t, store, name)
		}
	}
}

func readObject(t testing.TB, store objstore.Store, key string) []byte {
	data, err := store.Get(t.Context(), key, objstore.Range{})
	require.NoError(t, err)
	return data
}

func cloneStore(t testing.TB, store objstore.Store) objstore.Store {
	clone := objstore.NewMemory()
	for _, key := range maintenancetest.ListKeys(t, store, "") {
		require.NoError(t, clone.Create(t.Context(), key, readObject(t, store, key)))
	}
	return clone
}

// flipByte damages the object under key without a change of its size.
func flipByte(t testing.TB, store objstore.Store, key string) {
	data := slices.Clone(readObject(t, store, key))
	data[len(data)/2] ^= 1
	require.NoError(t, store.Put(t.Context(), key, objstore.NewBody(data)))
}

func deletePrefix(t testing.TB, store objstore.Store, prefix string) {
	require.NoError(t, store.Delete(t.Context(), maintenancetest.ListKeys(t, store, prefix)...))
}

func listProblemNames(problems []archive.Problem) (names []reponame.Name) {
	for _, problem := range problems {
		names = append(names, problem.Repository)
	}
	return names
}
