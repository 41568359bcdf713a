package merge_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

// startOverwritingInstance returns an instance whose write of a first copy calls beforeWrite, and then ignores its condition.
func startOverwritingInstance(t *testing.T, store objstore.Store, beforeWrite func()) *maintenancetest.Instance {
	return maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindCreate && strings.HasPrefix(request.Key, keys.GetDerivedKey(testRepository, keys.FirstMergeRequest, "")) {
			beforeWrite()
			assert.NoError(t, store.Delete(t.Context(), request.Key))
		}
		return send(ctx)
	}))
}

func TestCopyOnAStoreThatIgnoresConditionsDoesNotUndoARollback(t *testing.T) {
	runAfterKeyedMerge(t, func(t *testing.T, instance *maintenancetest.Instance, base maintenancetest.Commit) {
		instance.Push(testRepository, "main", readMain(instance), base)
		time.Sleep(time.Minute)
		_, err := sendKeyedRequest(t, startOverwritingInstance(t, instance.Recorder, func() {}))
		assert.ErrorIs(t, err, repolog.ErrOutcomeUnknown)
		assert.Equal(t, base, readMain(instance))
	})
}

// See journal/bugs/minio-first-merge-overwritten.md.
func TestDelayedCopyOnAStoreThatIgnoresConditions(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	var violation error
	for _, isRolledBack := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			store := newStore(t)
			instance := maintenancetest.StartInstance(t, store)
			instance.Fork(testRepository, testFork)
			expectedTip := readMain(instance)
			results, err := sendKeyedRequest(t, startOverwritingInstance(t, store, func() {
				_, err := sendKeyedRequest(t, instance)
				assert.NoError(t, err)
				if isRolledBack {
					instance.Push(testRepository, "main", readMain(instance), expectedTip)
				}
				expectedTip = readMain(instance)
			}))
			assert.Equal(t, expectedTip, readMain(instance), "isRolledBack %t", isRolledBack)
			if !isRolledBack && assert.NoError(t, err) && results[0].Status != repostate.Merged {
				violation = fmt.Errorf("the copy has the status %s", results[0].Status)
			}
		})
	}
	assert.NoError(t, violation)
}

// checkDelayedCopyWithAnotherSourceCommit delays a copy, whose source is a new commit, before its write of the first copy and, if
// isClaimDelayed, before that of its claim. The first answer changes nothing, so only the overwritten key holds it.
func checkDelayedCopyWithAnotherSourceCommit(t *testing.T, profile objstore.Profile, isClaimDelayed bool) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		store, base := objstore.WithProfile(objstore.NewMemory(), profile), maintenancetest.NewCommit("base")
		instance, topic := maintenancetest.StartInstance(t, store), maintenancetest.NewCommit("topic", base)
		instance.Push(testRepository, "main", maintenancetest.Commit{}, base)
		instance.Fork(testRepository, testFork)
		instance.Push(testFork, "0", maintenancetest.Commit{}, topic)
		var first []merge.Result
		sendFirst := func() {
			instance.Push(testFork, "0", topic, base)
			first, _ = sendKeyedRequest(t, instance)
			instance.Push(testFork, "0", base, topic)
		}
		delayed := startOverwritingInstance(t, store, sendFirst)
		if isClaimDelayed { // The store fails to read the first copy, so the other call overwrites it.
			isClaim := func(request objstore.Request) bool {
				return request.Kind == objstore.KindPut && strings.Contains(request.Key, "/claims/")
			}
			delayed = startInstanceWithHook(t, store, isClaim, sync.OnceFunc(func() {
				assert.NoError(t, store.Delete(t.Context(), keys.GetDerivedKey(testRepository, keys.FirstMergeRequest, fmt.Sprintf("%016x", 1))))
				sendFirst()
			}))
		}
		for _, sender := range []*maintenancetest.Instance{delayed, instance} {
			results, err := sendKeyedRequest(t, sender)
			require.Len(t, first, 1)
			require.Equal(t, repostate.UpToDate, first[0].Status)
			if err == nil && !assert.ObjectsAreEqual(first, results) {
				err = fmt.Errorf("the answers are %s and %s", first[0].Status, results[0].Status)
			}
			violation = errors.Join(violation, err)
		}
		assert.Equal(t, base.ID, readMain(instance).ID)
	})
	return violation
}

func TestDelayedCopyWithAnotherSourceCommitGetsTheFirstAnswer(t *testing.T) {
	for _, profile := range []objstore.Profile{objstore.VersityProfile, objstore.MinIOProfile, objstore.UnknownProfile, objstore.GenericProfile} {
		for _, isClaimDelayed := range []bool{false, true} {
			assert.NoError(t, checkDelayedCopyWithAnotherSourceCommit(t, profile, isClaimDelayed), "%s, isClaimDelayed %t", profile.Name, isClaimDelayed)
		}
	}
}

func TestClaimOfAnExpiredKeyDoesNotAffectItsNextUse(t *testing.T) {
	newStore := exportBranches(t, newAgentHistory(1).createRepository(t))
	synctest.Test(t, func(t *testing.T) {
		instance := maintenancetest.StartInstance(t, objstore.WithProfile(newStore(t), objstore.VersityProfile))
		instance.Fork(testRepository, testFork)
		for _, expected := range []repostate.MergeStatus{repostate.Merged, repostate.Merged, repostate.UpToDate} {
			results, err := sendKeyedRequest(t, instance)
			require.NoError(t, err)
			assert.Equal(t, expected, results[0].Status)
			time.Sleep(maintenance.DefaultGrace * 3 / 4)
			instance.RequireCollect(testRepository, maintenance.Policy{})
		}
		time.Sleep(maintenance.DefaultGrace)
		instance.RequireCollect(testRepository, maintenance.Policy{})
		assert.Empty(t, maintenancetest.ListKeys(t, instance.Recorder, keys.GetDerivedKey(testRepository, keys.FirstMergeRequest, "")))
	})
}
