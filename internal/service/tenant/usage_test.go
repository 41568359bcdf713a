package tenant_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/protection"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

const packSize = 100_000

func TestForksThatOutliveTheirSourceCountItsPacksOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		s, ctx := f.startServer(), t.Context()
		s.pushBytes("acme/app", packSize)
		s.addLFSObject("acme/app", packSize)
		expected := s.measureBytes("acme")
		require.InDelta(t, 2*packSize, expected, packSize/10)
		for _, fork := range []reponame.Name{"acme/a", "acme/b", "acme/c"} {
			s.requireSuccess(s.Node.Admin.Fork(ctx, "tester", "acme/app", fork))
			assert.Equal(t, expected, s.measureBytes("acme"))
		}
		s.requireSuccess(s.Node.Admin.Delete(ctx, "tester", "acme/app"))
		assert.Equal(t, expected, s.measureBytes("acme"))
		for _, name := range []reponame.Name{"a", "b", "c"} {
			assert.Equal(t, expected, s.measureBytes("acme"))
			s.requireSuccess(s.Node.Admin.Rename(ctx, "tester", "acme/"+name, "globex/"+name))
			assert.Equal(t, expected, s.measureBytes("globex"))
		}
		assert.Zero(t, s.measureBytes("acme"))
	})
}

func (s server) addLFSObject(name reponame.Name, size int64) {
	state := s.Sync(name)
	added := state.NewLFSObject(name, fmt.Sprintf("%064x", s.random.Uint64()), size)
	require.NoError(s.t, s.store.Put(s.t.Context(), added.GetStoreKey(), objstore.NewBody(make([]byte, size))))
	s.Submit(name, repostate.Operation{ValidatedAt: state.Slot, AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{added}}})
}

// sumLiveFiles is the definition of usage, without a cache.
func (s server) sumLiveFiles(names []reponame.Name, namespace string) (byteCount int64) {
	sizes := map[string]int64{}
	for _, name := range names {
		if name.GetNamespace() != namespace {
			continue
		}
		state := s.Sync(name)
		attachments, _, err := protection.ListAttachments(s.t.Context(), s.store, state.Packs)
		require.NoError(s.t, err)
		for _, file := range attachments {
			sizes[keys.GetIdentity(file.Key)] = file.Size
		}
		for _, pack := range state.Packs {
			sizes[keys.GetIdentity(pack.Key)] = pack.Size
		}
		for lfsObject := range state.LFSObjects.All() {
			sizes[lfsObject.GetStoreKey()] = lfsObject.Size
		}
	}
	for _, size := range sizes {
		byteCount += size
	}
	return byteCount
}

func TestAttachmentThatAForkHasAsAPackCountsOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		s := f.startServer()
		s.PushMergeGroup("acme/app", "first")
		s.Fork("acme/app", "acme/fork")
		require.NoError(t, s.TryMergeWithAttachments(t.Context(), "acme/app"))
		require.NotEmpty(t, s.ListAttachmentKeys("acme/app"))
		s.PushAttachments("acme/app", "second")
		assert.Equal(t, s.sumLiveFiles([]reponame.Name{"acme/app", "acme/fork"}, "acme"), s.measureBytes("acme"))
	})
}

func TestUsageEqualsTheLiveFilesAfterRandomOperations(t *testing.T) {
	names := []reponame.Name{"acme/a", "acme/b", "acme/c", "acme2/a", "acme2/b"}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				random, ctx, s := rand.New(rand.NewPCG(seed, 0)), t.Context(), f.startServer()
				for step := range 60 {
					name, other := names[random.IntN(len(names))], names[random.IntN(len(names))]
					switch random.IntN(9) { // A rejection leaves the state unchanged.
					case 0, 1:
						s.pushBytes(name, 1+random.IntN(5000))
					case 2, 3:
						_, _ = s.Node.Admin.Fork(ctx, "tester", name, other)
					case 4:
						_, _ = s.Node.Admin.Rename(ctx, "tester", name, other)
					case 5:
						_, _ = s.Node.Admin.Delete(ctx, "tester", name)
					case 6:
						_, _ = s.Node.Admin.Restore(ctx, "tester", name, repoadmin.RestoreOptions{})
					case 7:
						if s.Sync(name).Exists() {
							s.addLFSObject(name, 1+random.Int64N(5000))
						}
					case 8:
						time.Sleep(2 * maintenance.DefaultGrace)
						_, _ = s.TryCollect(ctx, name, maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention, Exhaustive: random.IntN(2) == 0})
					}
					if namespace := other.GetNamespace(); random.IntN(2) == 0 {
						require.Equal(t, s.sumLiveFiles(names, namespace), s.measureBytes(namespace), "step %d", step)
					}
				}
			})
		})
	}
}

func TestMeasurementReadsOnlyTheChangedRepositories(t *testing.T) {
	for _, repositoryCount := range []int{30, 300} {
		t.Run(fmt.Sprint(repositoryCount), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				writer := f.startServer()
				for index := range repositoryCount {
					writer.pushBytes(reponame.Name(fmt.Sprint("acme/app", index)), 10)
				}
				initial := writer.measureBytes("acme")
				unchanged := f.startServer()
				assert.Equal(t, initial, unchanged.measureBytes("acme"))
				assert.Equal(t, 4, unchanged.countRequests(), "the table and three listings")
				writer.pushBytes("acme/app7", packSize)
				changed := f.startServer()
				assert.Greater(t, changed.measureBytes("acme"), initial+packSize)
				assert.LessOrEqual(t, changed.countRequests(), 10)
			})
		})
	}
}

func TestUploadThatIsCommittedAfterAMeasurementCounts(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		writer, meter := f.startServer(), f.startServer()
		writer.pushBytes("acme/app", 10)
		pause := writer.PauseBefore(func(request objstore.Request) bool {
			return request.Kind == objstore.KindCreate && strings.HasPrefix(request.Key, keys.LogRoot)
		})
		pushed := make(chan repostate.Verdict)
		go func() { pushed <- writer.pushBytes("acme/app", packSize) }()
		time.Sleep(time.Second)
		assert.Less(t, meter.measureBytes("acme"), int64(packSize))
		pause.Resume()
		require.True(t, (<-pushed).IsAccepted())
		assert.Greater(t, meter.measureBytes("acme"), int64(packSize))
	})
}

func TestRepeatedMeasurementContinuesACanceledOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		writer := f.startServer()
		for index := range 200 {
			writer.pushBytes(reponame.Name(fmt.Sprint("acme/app", index)), 10)
		}
		for attemptCount := 1; ; attemptCount++ {
			ctx, cancel := context.WithTimeout(t.Context(), 9*maintenancetest.StoreLatency/2)
			usage, err := f.startServer().Node.Meter.MeasureUsage(ctx, "acme")
			if cancel(); err == nil {
				assert.Equal(t, 200, usage.RepositoryCount)
				assert.Greater(t, attemptCount, 1)
				return
			}
			require.Less(t, attemptCount, 5)
		}
	})
}

func TestDamagedTableIsRebuiltAndRecoveryDeletesIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		s := f.startServer()
		s.pushBytes("acme/app", packSize)
		expected := s.measureBytes("acme")
		require.NoError(t, f.store.Put(t.Context(), keys.GetUsageTableKey("acme"), objstore.NewBody([]byte("damaged"))))
		assert.Equal(t, expected, s.measureBytes("acme"))
		maintenancetest.RequireRecover(t, f.store, recovery.Options{})
		assert.Empty(t, maintenancetest.ListKeys(t, f.store, keys.UsageRoot))
	})
}

func TestSealedPacksThatAForkHasCountOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		s := f.startServer()
		for range 40 {
			s.pushBytes("acme/app", 1000)
		}
		s.Fork("acme/app", "acme/fork")
		expected := s.measureBytes("acme")
		s.SealPacks("acme/app")
		assert.Equal(t, expected, s.measureBytes("acme"))
		s.requireSuccess(s.Node.Admin.Delete(t.Context(), "tester", "acme/fork"))
		assert.Equal(t, expected, f.startServer().measureBytes("acme"))
	})
}
