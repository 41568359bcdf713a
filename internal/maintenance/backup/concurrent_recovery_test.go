package backup_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// recoverAroundSnapshot recovers the source, and takes a snapshot before the write with the given index.
// With isKilled that write and all later ones fail, and a second run finishes the work.
func (f *fixture) recoverAroundSnapshot(writeIndex int, isKilled bool) (isReached bool) {
	var mutex sync.Mutex
	writeCount := 0
	store := objstore.Intercept(f.source, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if request.Kind != objstore.KindGet && request.Kind != objstore.KindList {
			if writeCount++; writeCount == writeIndex+1 {
				isReached = true
				f.createDamagedSnapshot()
			}
			if isReached && isKilled {
				return objstore.Response{}, errors.New("killed")
			}
		}
		return send(ctx)
	})
	_, err := maintenancetest.StartInstance(f.t, store).TryRecover(f.t.Context(), recovery.Options{Concurrency: 1})
	if err != nil {
		require.True(f.t, isKilled, "%v", err)
		maintenancetest.RequireRecover(f.t, f.source, recovery.Options{})
	}
	return isReached
}

func TestSnapshotAfterARecoveryHasItsChangesAlthoughAnotherRanDuringIt(t *testing.T) {
	for damage, damageCopy := range map[string]func(*fixture){
		"pin without its fork": func(f *fixture) {
			f.forkRepository(project, fork)
			deletePrefix(f.t, f.source, keys.GetPrefix(keys.LogRoot, fork))
		},
		"slot without its upload": func(f *fixture) {
			f.pushBranch(project, "lost")
			f.createSnapshot()
		},
	} {
		for _, isKilled := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, killed=%t", damage, isKilled), func(t *testing.T) {
				for writeIndex, isReached := 0, true; isReached; writeIndex++ {
					runWithFixture(t, func(t *testing.T, f *fixture) {
						f.pushBranch(project, "main")
						copiedKeys := maintenancetest.ListKeys(t, f.source, keys.UploadsRoot)
						damageCopy(f)
						copied := f.newColdCopy()
						for _, key := range maintenancetest.ListKeys(t, copied.source, "") {
							if strings.HasPrefix(key, keys.UploadsRoot) && !slices.Contains(copiedKeys, key) {
								require.NoError(t, copied.source.Delete(t.Context(), key))
							}
						}
						isReached = copied.recoverAroundSnapshot(writeIndex, isKilled)
						copied.createSnapshot()
						copied.requireCurrentSnapshot()
					})
				}
			})
		}
	}
}
