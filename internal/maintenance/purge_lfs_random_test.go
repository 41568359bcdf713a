package maintenance_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

var (
	randomLFSNames = []reponame.Name{project, lfsFork, lfsNewName, "other/transferred"}
	randomLFSFiles = []lfsFile{secretFile, assetFile}
)

func (f lfsFile) getBranch() string { return f.getOID()[:8] }

// applyRandomLFSOperation ignores failures, since concurrent operations conflict.
func applyRandomLFSOperation(ctx context.Context, instance *maintenancetest.Instance, random *rand.Rand) {
	name, otherName := randomLFSNames[random.IntN(len(randomLFSNames))], randomLFSNames[random.IntN(len(randomLFSNames))]
	file, admin := randomLFSFiles[random.IntN(len(randomLFSFiles))], instance.Node.Admin
	switch random.IntN(14) {
	case 0, 1, 2:
		_, _ = file.tryPush(ctx, instance, name, file.getBranch())
	case 3, 4, 5:
		_, _ = instance.TryPush(ctx, name, file.getBranch(), file.newCommit(), noCommit)
	case 6:
		_, _ = admin.Fork(ctx, "admin", name, otherName)
	case 7:
		_, _ = admin.Rename(ctx, "admin", name, otherName)
	case 8:
		_, _ = admin.Delete(ctx, "admin", name)
	case 9:
		_, _ = admin.Restore(ctx, "admin", name, repoadmin.RestoreOptions{IncludesFormerRepositories: true})
	case 10:
		_, _ = instance.TryCollect(ctx, name, maintenance.Policy{Exhaustive: true, Retention: maintenance.DefaultRetention})
	case 11:
		_, _ = instance.PurgeStore(ctx, name, purge.Request{}, maintenance.Observer{})
	default:
		_, _ = instance.PurgeStore(ctx, name, file.newPurgeRequest(), maintenance.Observer{})
	}
}

func (f lfsFile) newPurgeRequest() purge.Request {
	return purge.Request{LFSObjectIDs: []object.ID{inventory.ParseLFSObjectID(f.getOID())}, KeepsOtherObjects: true}
}

// startStallingInstance returns an instance of which some requests wait for seconds before they reach the store.
func (c *cluster) startStallingInstance(seed uint64) *maintenancetest.Instance {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(seed, 0))
	return maintenancetest.StartInstance(c.t, objstore.Intercept(c.store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		mutex.Lock()
		delay := time.Duration(random.IntN(20)) * time.Millisecond
		if random.IntN(60) == 0 {
			delay *= 200
		}
		mutex.Unlock()
		time.Sleep(delay)
		return send(ctx)
	}))
}

// requireLFSFilesOfPointers requires that each repository is intact, and serves the object of each pointer that it stores.
func (c *cluster) requireLFSFilesOfPointers() {
	for _, name := range randomLFSNames {
		state := c.Sync(name)
		if state.Slot > 0 {
			c.requireIntact(name)
		}
		for _, file := range randomLFSFiles {
			if state.Exists() && c.HasObject(name, file.newCommit().BlobID) {
				require.True(c.t, c.servesLFSFile(name, file), "%s lacks %s", name, file)
			}
		}
	}
}

// runRandomLFSRound lets several instances apply random operations at once.
func (c *cluster) runRandomLFSRound(random *rand.Rand) {
	const actorCount, operationCount = 4, 6
	var actors sync.WaitGroup
	for range actorCount {
		instance, choices := c.startStallingInstance(random.Uint64()), rand.New(rand.NewPCG(random.Uint64(), 0))
		actors.Go(func() {
			for range operationCount {
				applyRandomLFSOperation(c.t.Context(), instance, choices)
			}
		})
	}
	actors.Wait()
	time.Sleep(time.Minute)
}

// purgeSecretFileEverywhere deletes the branches of secretFile, and purges each name repeatedly, since the others are holders at first.
func (c *cluster) purgeSecretFileEverywhere() {
	const passCount = 3
	for _, name := range randomLFSNames {
		if state := c.Sync(name); state.Exists() { // The branch may be the default one.
			_, _ = c.TryPush(c.t.Context(), name, "kept", noCommit, baseCommit)
			_, _ = c.Open(name).Log.Submit(c.t.Context(), repostate.Operation{ValidatedAt: state.Slot, Configure: &repostate.Configure{Head: "refs/heads/kept"}}, nil)
			_, _ = c.TryPush(c.t.Context(), name, secretFile.getBranch(), secretFile.newCommit(), noCommit)
		}
	}
	for pass := 1; pass <= passCount; pass++ {
		for _, name := range randomLFSNames {
			if c.Sync(name).Slot == 0 {
				continue
			}
			result, err := c.startInstance().PurgeStore(c.t.Context(), name, purge.Request{}, maintenance.Observer{})
			if err == nil && len(result.Holders) == 0 {
				assert.False(c.t, c.servesLFSFile(name, secretFile), name)
			} else if pass == passCount {
				assert.NoError(c.t, err, name)
			}
		}
	}
}

// PURGE_SEEDS raises the number of seeds.
func TestRandomHistoriesWithLFSRemovalsLoseNoObject(t *testing.T) {
	t.Parallel()
	const defaultSeedCount, roundCount = 8, 4
	seedCount, _ := strconv.Atoi(os.Getenv("PURGE_SEEDS"))
	for seed := range max(seedCount, defaultSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runOnCluster(t, func(t *testing.T, c *cluster) {
				for _, file := range randomLFSFiles {
					c.pushLFSFile(project, file.getBranch(), file)
				}
				c.Fork(project, lfsFork)
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				for range roundCount {
					c.runRandomLFSRound(random)
					c.requireLFSFilesOfPointers()
				}
				for _, name := range randomLFSNames {
					_, _ = c.Node.Admin.Restore(t.Context(), "admin", name, repoadmin.RestoreOptions{IncludesFormerRepositories: true})
				}
				c.requireLFSFilesOfPointers()

				c.purgeSecretFileEverywhere()

				assert.Empty(t, c.listKeysOfLFSFile(secretFile))
				c.requireLFSFilesOfPointers()
			})
		})
	}
}
