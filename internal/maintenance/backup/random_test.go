package backup_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/check"
	"github.com/veltrane/packlog/internal/maintenance/backup/prune"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

const (
	defaultSeedCount = 12
	loadDuration     = 3 * time.Minute
)

var randomNames = []reponame.Name{"a/r", "a/r1", "a/r-2", "b/s", "b/s.t", "c/u"}

// lockedRandom is a source of random numbers for concurrent requests.
type lockedRandom struct {
	mutex  sync.Mutex
	random *rand.Rand
}

func (r *lockedRandom) drawInt(limit int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.random.IntN(limit)
}

func (r *lockedRandom) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.drawInt(int(limit)))
}

// addPauses returns a store whose requests take up to 100 ms, and one in 12 up to 8 s.
func (r *lockedRandom) addPauses(store objstore.Store) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		maxDelay := 100 * time.Millisecond
		if r.drawInt(12) == 0 {
			maxDelay = 8 * time.Second
		}
		ctxtime.Sleep(ctx, r.drawDuration(maxDelay))
		return send(ctx)
	})
}

// observedSnapshot is a copy of the backup right after a snapshot, with the count of accepted operations of each log before it.
type observedSnapshot struct {
	number    uint64
	backup    objstore.Store
	sequences map[reponame.Name]uint64
}

// applyRandomOperation ignores errors, because most random operations are invalid in the state that they meet.
func (f *fixture) applyRandomOperation(ctx context.Context, random *lockedRandom) {
	name, target := randomNames[random.drawInt(len(randomNames))], randomNames[random.drawInt(len(randomNames))]
	state, content, admin := replayLog(f.t, f.source, name), fmt.Sprint(random.drawInt(1<<30)), f.Node.Admin
	if random.drawInt(10) == 0 { // The client or its instance crashes.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, random.drawDuration(time.Second))
		defer cancel()
	}
	switch choice := random.drawInt(24); {
	case choice < 4 && state.Exists(), choice == 0:
		branch := fmt.Sprint("branch", random.drawInt(3))
		previous := maintenancetest.Commit{ID: listRefs(state)["refs/heads/"+branch]}
		_, _ = f.TryPush(ctx, name, branch, previous, maintenancetest.NewCommit(content))
	case choice < 8:
		_, _ = admin.Fork(ctx, "tester", name, target)
	case choice < 12:
		_, _ = admin.Rename(ctx, "tester", name, target)
	case choice < 16:
		_, _ = admin.Delete(ctx, "tester", name)
	case choice < 17:
		_, _ = admin.Restore(ctx, "tester", name, repoadmin.RestoreOptions{})
	case choice < 18 && state.Exists():
		if operation, err := storeLFSObject(ctx, f.source, name, state, content); err == nil {
			_, _ = f.Open(name).Log.Submit(ctx, operation, nil)
		}
	case choice < 20:
		_, _ = f.TryCollect(ctx, name, zeroGrace)
	case choice < 23:
		_, _ = f.TryCollect(ctx, name, purgePolicy)
	default:
		_, _ = f.Purge(ctx, name, nil, maintenance.Observer{})
	}
}

// observeSnapshot takes a slow snapshot. It returns false if that was killed, or is already pruned.
func (f *fixture) observeSnapshot(random *lockedRandom) (observedSnapshot, bool) {
	observed := observedSnapshot{sequences: make(map[reponame.Name]uint64)}
	for _, name := range randomNames {
		observed.sequences[name] = replayLog(f.t, f.source, name).Sequence
	}
	timeout := time.Hour
	if random.drawInt(5) == 0 {
		timeout = random.drawDuration(20 * time.Second)
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	defer cancel()
	options := newCaptureOptions()
	options.ShardSize = 2
	result, err := capture.Create(ctx, random.addPauses(f.source), random.addPauses(f.backup), options)
	if timeout < time.Hour && ctx.Err() != nil || !assert.NoError(f.t, err) {
		return observed, false
	}
	assert.Empty(f.t, result.Problems)
	assert.Empty(f.t, result.Warnings)
	observed.number, observed.backup = result.Number, cloneStore(f.t, f.backup)
	_, err = archive.Open(f.backup).ReadSnapshot(ctx, result.Number)
	return observed, !errors.Is(err, archive.ErrNoSnapshot)
}

// requireAgreement checks what holds between the logs of a bucket at any instant.
func requireAgreement(t *testing.T, store objstore.Store) {
	states := make(map[reponame.Name]*repostate.State)
	for _, name := range randomNames {
		states[name] = replayLog(t, store, name)
	}
	for name, state := range states {
		for _, source := range state.Sources {
			pin, _ := states[source.Name].GetPin(source.PinID)
			require.GreaterOrEqual(t, states[source.Name].Sequence, source.PinID, "%s could reuse the ID of the pin of %s", source.Name, name)
			require.True(t, pin.Holder == name || !state.NeedsSource(source), "%s lacks the pin of %s", source.Name, name)
		}
		for _, pin := range state.Pins {
			require.True(t, pin.Holder == "" || states[pin.Holder].Slot >= pin.HolderSlot, "%s is behind its pin in %s", pin.Holder, name)
		}
		switch target := states[state.RenameTarget]; state.Status {
		case repostate.Redirected:
			require.Greater(t, target.CreatedSlot, state.RenameTargetSlot, "the redirect of %s has no target", name)
		case repostate.Frozen:
			require.GreaterOrEqual(t, target.Slot, state.RenameTargetSlot, "%s is behind the freeze of %s", state.RenameTarget, name)
			require.False(t, hasDeletedRenameTarget(t, store, name, state), "%s is frozen although its target is deleted", name)
		}
	}
}

func hasDeletedRenameTarget(t *testing.T, store objstore.Store, name reponame.Name, frozen *repostate.State) bool {
	state := new(repostate.State)
	for _, data := range readSlots(t, store, frozen.RenameTarget) {
		record, err := repostate.DecodeRecord(data, state.Slot+1)
		require.NoError(t, err)
		next := state.Apply(record)
		if state.RenamedFrom == name && state.OriginSlot == frozen.FrozenSlot && !next.Exists() {
			return true
		}
		state = next
	}
	return false
}

func (f *fixture) requireRestorable(observed observedSnapshot) {
	copied := newFixture(f.t, f.source, observed.backup)
	require.Empty(f.t, copied.verifySnapshot(check.Options{SnapshotNumber: observed.number}))
	target := copied.restoreSnapshot(observed.number)
	requireAgreement(f.t, target)
	for _, name := range randomNames {
		slots := readSlots(f.t, target, name)
		require.True(f.t, slices.EqualFunc(readSlots(f.t, f.source, name)[:len(slots)], slots, slices.Equal), name)
		require.GreaterOrEqual(f.t, replayLog(f.t, target, name).Sequence, observed.sequences[name], name)
	}
	restored := newFixture(f.t, target, nil)
	for _, name := range listLogNames(f.t, target) {
		if _, err := restored.TryCollect(f.t.Context(), name, purgePolicy); !errors.Is(err, maintenance.ErrNotFound) {
			require.NoError(f.t, err)
		}
	}
	requireAllIntact(f.t, target)
}

// BACKUP_SEEDS sets the number of seeds. Scheduling varies, so a seed does not replay exactly.
func TestSnapshotsThatOverlapEveryOperationRestoreWhole(t *testing.T) {
	requireRestorableSnapshots(t, (*fixture).applyRandomOperation)
}

func TestSnapshotsThatOverlapRefFilesNarrowedPinsAndRetainedCohortsRestoreWhole(t *testing.T) {
	requireRestorableSnapshots(t, func(f *fixture, ctx context.Context, random *lockedRandom) {
		if random.drawInt(2) > 0 {
			f.applyRandomOperation(ctx, random)
			return
		}
		forker := maintenancetest.StartForkingInstance(f.t, f.source)
		defer forker.Stop()
		name, target, content := randomNames[random.drawInt(3)], randomNames[random.drawInt(len(randomNames))], fmt.Sprint(random.drawInt(1<<30))
		switch random.drawInt(4) {
		case 0:
			_, _ = forker.TryPush(ctx, name, "agent-"+content, maintenancetest.Commit{}, maintenancetest.NewCommit(content))
		case 1:
			_, _ = forker.Node.Admin.ForkWithOptions(ctx, "tester", name, target, repoadmin.ForkOptions{RefPatterns: []string{"branch*", "agent-1*", "agent-2*"}})
		default:
			_, _ = forker.TryCollect(ctx, target, maintenance.Policy{Exhaustive: true, Retention: time.Second})
		}
	})
}

func requireRestorableSnapshots(t *testing.T, applyOperation func(*fixture, context.Context, *lockedRandom)) {
	seedCount, _ := strconv.Atoi(os.Getenv("BACKUP_SEEDS"))
	for seed := range max(seedCount, defaultSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, func(t *testing.T, f *fixture) {
				random := &lockedRandom{random: rand.New(rand.NewPCG(uint64(seed), 0))}
				var processes sync.WaitGroup
				deadline := time.Now().Add(loadDuration)
				startLoop := func(maxInterval time.Duration, step func()) {
					processes.Go(func() {
						for ; time.Now().Before(deadline); time.Sleep(random.drawDuration(maxInterval)) {
							step()
						}
					})
				}
				for range 3 {
					instance := newFixture(t, f.source, nil)
					startLoop(time.Second<<(seed%3), func() { applyOperation(instance, t.Context(), random) })
				}
				observed := make([][]observedSnapshot, 2)
				for index := range observed {
					startLoop(10*time.Second, func() {
						if snapshot, exists := f.observeSnapshot(random); exists {
							observed[index] = append(observed[index], snapshot)
						}
					})
					startLoop(20*time.Second, func() {
						options := prune.Options{Policy: prune.Policy{KeepLast: 1 + index}}
						result, err := prune.PruneBackup(t.Context(), random.addPauses(f.backup), options)
						assert.NoError(t, err)
						assert.Empty(t, result.Problems)
					})
				}
				processes.Wait()
				t.Logf("%d snapshots", len(slices.Concat(observed...)))
				require.NotEmpty(t, slices.Concat(observed...))
				for _, snapshot := range slices.Concat(observed...) {
					f.requireRestorable(snapshot)
				}
			})
		})
	}
}
