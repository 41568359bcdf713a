package verify_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const project reponame.Name = "team/project"

var (
	noCommit    = maintenancetest.Commit{}
	baseCommit  = maintenancetest.NewCommit("base")
	topicCommit = maintenancetest.NewCommit("topic", baseCommit)
)

// fixture is a repository with a checkpoint, an optimized pack, and an upload with unreachable objects.
type fixture struct {
	*maintenancetest.Instance
	t     *testing.T
	store objstore.Store
}

func runOnFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, store: objstore.NewMemory()}
		f.Instance = maintenancetest.StartInstance(t, f.store)
		f.Push(project, "main", noCommit, baseCommit)
		f.RequireCollect(project, maintenance.Policy{Exhaustive: true})
		f.Push(project, "topic", noCommit, topicCommit)
		f.Push(project, "topic", topicCommit, noCommit)
		test(t, f)
	})
}

func (f *fixture) getPackKey(index int) string { return f.Sync(project).Packs[index].Key }

func (f *fixture) getCheckpointKey() string {
	return maintenancetest.ListKeys(f.t, f.store, keys.GetCheckpointsPrefix(project))[0]
}

func (f *fixture) writeKey(key string, data []byte) {
	require.NoError(f.t, f.store.Put(f.t.Context(), key, objstore.NewBody(data)))
}

func (f *fixture) deleteKey(key string) { require.NoError(f.t, f.store.Delete(f.t.Context(), key)) }

// flipBit counts a negative offset from the end.
func (f *fixture) flipBit(key string, offset int) {
	data, err := f.store.Get(f.t.Context(), key, objstore.Range{})
	require.NoError(f.t, err)
	data = bytes.Clone(data)
	data[(offset+len(data))%len(data)] ^= 1
	f.writeKey(key, data)
}

// forgeSlot appends an accepted operation without evaluating it.
func (f *fixture) forgeSlot(operation repostate.Operation) {
	slot := f.Sync(project).Slot + 1
	operation.ValidatedAt = slot - 1
	record := repostate.SlotRecord{Slot: slot, Decisions: []repostate.Decision{{ID: repostate.UploadID{byte(slot)}, Expiry: slot, Operation: &operation}}}
	record.PredecessorHash = f.Sync(project).Hash
	f.writeKey(keys.GetSlotKey(project, slot), record.Encode())
}

func (f *fixture) forgeUpdate(update repostate.RefUpdate) {
	f.forgeSlot(repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{update}}})
}

func (f *fixture) addLFSObject() (key string) {
	lfsObject := repostate.LFSObject{OID: strings.Repeat("ab", 32), Size: 4, LFSPrefix: keys.GetLFSPrefix(project, 1)}
	f.Submit(project, repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{lfsObject}}})
	return lfsObject.LFSPrefix + lfsObject.OID
}

func (f *fixture) requireProblemKind(name reponame.Name, expectedKind string) {
	storeKeys := maintenancetest.ListKeys(f.t, f.store, "")
	report, err := maintenancetest.StartInstance(f.t, f.store).Verify(name)
	require.NoError(f.t, err)
	require.NotEmpty(f.t, report.Problems)
	for _, problem := range report.Problems {
		assert.Equal(f.t, expectedKind, problem.Kind, problem)
	}
	assert.Equal(f.t, storeKeys, maintenancetest.ListKeys(f.t, f.store, ""))
}

func TestIntactRepository(t *testing.T) {
	runOnFixture(t, func(t *testing.T, f *fixture) {
		f.writeKey(f.addLFSObject(), []byte("data"))
		assert.Equal(t, verify.Report{
			Repository: project, Status: "active", Slot: 6, CheckpointCount: 1, PackCount: 2, RefCount: 1,
			ObjectCount: 6, ReachableObjectCount: 3, LFSObjectCount: 1, Problems: []verify.Problem{},
		}, maintenancetest.RequireIntact(t, f.store, project))

		_, err := f.Verify("team/unknown")
		assert.ErrorIs(t, err, repolog.ErrNoLog)
	})
}

func TestDamageIsFound(t *testing.T) {
	for name, damage := range map[string]func(f *fixture){
		"slot/flipped bit": func(f *fixture) { f.flipBit(keys.GetSlotKey(project, 1), 10) },
		"slot/gap":         func(f *fixture) { f.deleteKey(keys.GetSlotKey(project, 2)) },
		"slot/truncated log": func(f *fixture) {
			for slot := uint64(3); slot <= 5; slot++ {
				f.deleteKey(keys.GetSlotKey(project, slot))
			}
		},
		"slot/wrong old value":   func(f *fixture) { f.forgeUpdate(repostate.RefUpdate{Name: "refs/heads/main", New: topicCommit.ID}) },
		"checkpoint/flipped bit": func(f *fixture) { f.flipBit(f.getCheckpointKey(), 10) },
		"checkpoint/wrong state": func(f *fixture) {
			f.writeKey(f.getCheckpointKey(), (&repostate.Checkpoint{Metadata: repostate.Metadata{Slot: 3}}).Encode())
		},
		"pack/missing":                 func(f *fixture) { f.deleteKey(f.getPackKey(0)) },
		"pack/truncated":               func(f *fixture) { f.writeKey(f.getPackKey(0), []byte("PACK")) },
		"pack/flipped bit in entry":    func(f *fixture) { f.flipBit(f.getPackKey(0), pack.HeaderSize+5) },
		"pack/flipped bit in trailer":  func(f *fixture) { f.flipBit(f.getPackKey(0), -1) },
		"pack/flipped bit in manifest": func(f *fixture) { f.flipBit(f.getPackKey(1), -10) },
		"pack/pinned pack is missing": func(f *fixture) {
			f.deleteKey(f.getPackKey(0))
			f.Submit(project, repostate.Operation{Delete: &repostate.Delete{}})
		},
		"closure/parent was pruned": func(f *fixture) {
			f.forgeSlot(repostate.Operation{Condemn: &repostate.Condemn{Inputs: []string{f.getPackKey(0)}}})
			f.forgeSlot(repostate.Operation{Retire: &repostate.Retire{}})
		},
		"ref/absent object": func(f *fixture) {
			f.forgeUpdate(repostate.RefUpdate{Name: "refs/heads/new", New: maintenancetest.NewCommit("absent").ID})
		},
		"ref/wrong peeled value": func(f *fixture) {
			f.forgeUpdate(repostate.RefUpdate{Name: "refs/tags/new", New: baseCommit.ID, Peeled: topicCommit.ID})
		},
		"lfs/missing":    func(f *fixture) { f.addLFSObject() },
		"lfs/wrong size": func(f *fixture) { f.writeKey(f.addLFSObject(), []byte("dat")) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnFixture(t, func(_ *testing.T, f *fixture) {
				damage(f)
				expectedKind, _, _ := strings.Cut(name, "/")
				f.requireProblemKind(project, expectedKind)
			})
		})
	}
}

func TestForkWithoutPinIsFound(t *testing.T) {
	runOnFixture(t, func(_ *testing.T, f *fixture) {
		f.Fork(project, "team/fork")
		f.Submit(project, repostate.Operation{Unpin: &repostate.Unpin{PinIDs: []uint64{f.Sync(project).Pins[0].ID}}})
		f.requireProblemKind("team/fork", "pin")
	})
}

func TestStoreFailureIsNotDamage(t *testing.T) {
	errOutage := errors.New("outage")
	for _, root := range []string{keys.LogRoot, keys.PacksRoot, keys.UploadsRoot} {
		runOnFixture(t, func(t *testing.T, f *fixture) {
			failing := objstore.Intercept(f.store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if strings.HasPrefix(request.Key, root) {
					return objstore.Response{}, errOutage
				}
				return send(ctx)
			})
			report, err := maintenancetest.StartInstance(t, failing).Verify(project)
			assert.ErrorIs(t, err, errOutage)
			assert.Empty(t, report.Problems)
		})
	}
}

func TestConcurrentCollectionIsNotDamage(t *testing.T) {
	for requestCount := range 11 {
		t.Run(fmt.Sprint("after request ", requestCount), func(t *testing.T) {
			runOnFixture(t, func(t *testing.T, f *fixture) {
				verifier := maintenancetest.StartInstance(t, f.store)
				pause := verifier.PauseAfterRequests(requestCount)
				go func() {
					defer pause.Resume()
					<-pause.Reached
					_, err := f.TryCollect(t.Context(), project, maintenance.Policy{Exhaustive: true})
					assert.NoError(t, err)
				}()
				report, err := verifier.Verify(project)
				require.NoError(t, err)
				assert.Empty(t, report.Problems)
			})
		})
	}
}
