package offboard_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/offboard"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

var (
	tenantNames = []reponame.Name{"globex/a", "globex/b", "globex/c"}
	otherNames  = []reponame.Name{"acme/a", "acme/b"}
)

// runRandomStep ignores rejections. The tenant's repositories descend from those of acme, but not the reverse.
func runRandomStep(t *testing.T, server *maintenancetest.Instance, random *rand.Rand) {
	names := slices.Concat(tenantNames, otherNames)
	name, target, admin := names[random.IntN(len(names))], names[random.IntN(len(names))], server.Node.Admin
	actor, isTenant := "admin", slices.Contains(tenantNames, name)
	if isTenant {
		actor, target = personalText, tenantNames[random.IntN(len(tenantNames))]
	}
	switch state := server.Sync(name); random.IntN(10) {
	case 0, 1, 2:
		branch := fmt.Sprint(actor, "-", random.IntN(2))
		old, err := server.Open(name).Log.Refs.GetRef(t.Context(), state, "refs/heads/"+branch)
		require.NoError(t, err)
		_, _ = server.TryPush(t.Context(), name, branch, maintenancetest.Commit{ID: old.ID}, maintenancetest.NewCommit(fmt.Sprint(random.Uint64())))
	case 3, 4:
		_, _ = admin.Fork(t.Context(), map[bool]string{true: personalText, false: actor}[slices.Contains(tenantNames, target)], name, target)
	case 5:
		if isTenant == slices.Contains(tenantNames, target) {
			_, _ = admin.Rename(t.Context(), actor, name, target)
		}
	case 6:
		_, _ = admin.Delete(t.Context(), actor, name)
	case 7:
		_, _ = admin.Restore(t.Context(), actor, name, repoadmin.RestoreOptions{})
	case 8:
		_, _ = server.TryCollect(t.Context(), name, maintenance.Policy{Exhaustive: true})
	default:
		time.Sleep(time.Duration(random.IntN(10*24)) * time.Hour)
		_, err := server.CollectActive(t.Context(), maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true}, maintenance.Observer{})
		require.NoError(t, err)
	}
}

func TestRandomTenantIsRemovedWholeAndOtherNamespacesStayIntact(t *testing.T) {
	seedCount := uint64(12)
	if os.Getenv("TEST_LONG") != "" {
		seedCount = 100
	}
	for index := range seedCount + seedCount/2 {
		seed, hasRefFiles := index%seedCount, index >= seedCount
		t.Run(fmt.Sprint("seed ", seed, " ref files ", hasRefFiles), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				store, random := objstore.NewMemory(), rand.New(rand.NewPCG(seed, 0))
				startInstance := maintenancetest.StartInstance
				if hasRefFiles {
					startInstance = maintenancetest.StartForkingInstance
				}
				server := startInstance(t, store)
				for range 40 {
					runRandomStep(t, server, random)
				}
				expectedRefs := map[reponame.Name][]repostate.Ref{}
				for _, name := range otherNames {
					expectedRefs[name] = server.ListRefs(name)
				}

				purger := newPurger(maintenancetest.StartInstance(t, store))
				for _, remainder := range slices.Concat(runOnAllNames(t, purger, offboard.Purger.PurgeNames), runOnAllNames(t, purger, offboard.Purger.EraseLogs)) {
					t.Errorf("remainder: %+v", *remainder)
				}

				assert.Empty(t, listKeysWithText(t, store, personalText))
				for _, root := range []string{keys.PacksRoot, keys.UploadsRoot, keys.PurgesRoot} {
					assert.Empty(t, slices.DeleteFunc(maintenancetest.ListKeys(t, store, root), func(key string) bool { return !strings.HasPrefix(key, root+"globex/") }))
				}
				for name, expected := range expectedRefs {
					if state := server.Sync(name); state.Slot > 0 {
						maintenancetest.RequireIntact(t, store, name)
						assert.Equal(t, expected, server.ListRefs(name))
					}
				}
			})
		})
	}
}
