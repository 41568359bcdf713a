package clonepack_test

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/clonepack"
)

const project reponame.Name = "team/project"

var (
	noCommit     = maintenancetest.Commit{}
	baseCommit   = maintenancetest.NewCommit("base")
	secretCommit = maintenancetest.NewCommit("secret", baseCommit)
)

// keySigner returns a key as its own URL.
type keySigner struct{}

func (keySigner) SignURL(_ context.Context, key string, _ time.Duration) (string, error) {
	return key, nil
}
func (keySigner) GetScheme() string { return "https" }

// server is an instance on a bucket in which the main branch of project is at secretCommit.
type server struct {
	*maintenancetest.Instance
	t     *testing.T
	store objstore.Store
	packs *clonepack.Service
	scope clonepack.Scope
}

func runOnServer(t *testing.T, test func(t *testing.T, s *server)) {
	synctest.Test(t, func(t *testing.T) {
		s := startServer(t, objstore.NewMemory())
		s.Push(project, "main", noCommit, baseCommit)
		s.Push(project, "main", baseCommit, secretCommit)
		test(t, s)
	})
}

func startServer(t *testing.T, store objstore.Store) *server {
	instance := maintenancetest.StartInstance(t, store)
	packs := clonepack.NewService(clonepack.Options{
		Store: instance.Recorder, Signer: keySigner{}, Clock: instance.Node.Clock, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), MinRepositorySize: 1,
	})
	t.Cleanup(packs.Close)
	return &server{instance, t, store, packs, clonepack.Scope{}}
}

func (s *server) findOffer(commit maintenancetest.Commit) *clonepack.Offer {
	return s.packs.FindOffer(s.t.Context(), clonepack.Clone{
		Scope: s.scope, Repository: s.Open(project), State: s.Sync(project), Commits: []object.ID{commit.ID}, Schemes: []string{"https"},
		Sleep: func(ctx context.Context, duration time.Duration) error {
			ctxtime.Sleep(ctx, duration)
			return ctx.Err()
		},
	})
}

// createDemand clones three times, and returns the offer of the last clone.
func (s *server) createDemand(commit maintenancetest.Commit) *clonepack.Offer {
	require.Nil(s.t, s.findOffer(commit))
	require.Nil(s.t, s.findOffer(commit))
	return s.findOffer(commit)
}

func (s *server) listClonePacks() []string {
	return slices.DeleteFunc(maintenancetest.ListKeys(s.t, s.store, keys.DerivedRoot), func(key string) bool { return !strings.HasSuffix(key, ".pack") })
}

func (s *server) purgeSecret() {
	s.Push(project, "main", secretCommit, baseCommit)
	_, err := s.Purge(s.t.Context(), project, nil, maintenance.Observer{})
	require.NoError(s.t, err)
}

func TestRareClonesStoreNoPack(t *testing.T) {
	runOnServer(t, func(t *testing.T, s *server) {
		for range 10 {
			assert.Nil(t, s.findOffer(secretCommit))
			time.Sleep(6 * time.Minute)
		}
		assert.Empty(t, s.listClonePacks())
	})
}

func TestSimultaneousClonesOnColdInstancesShareOnePack(t *testing.T) {
	runOnServer(t, func(t *testing.T, s *server) {
		var clones sync.WaitGroup
		for range 20 {
			cold := startServer(t, s.store)
			clones.Go(func() { assert.NotNil(t, cold.findOffer(secretCommit)) })
		}
		clones.Wait()
		assert.Len(t, s.listClonePacks(), 1)
	})
}

func TestPackOutlivesEveryURLAndIsThenCollected(t *testing.T) {
	runOnServer(t, func(t *testing.T, s *server) {
		zeroGrace := maintenance.Policy{Retention: maintenance.DefaultRetention, Exhaustive: true}
		offer := s.createDemand(secretCommit)
		require.NotNil(t, offer)
		for ; offer != nil; offer = s.findOffer(secretCommit) {
			time.Sleep(clonepack.URLLifetime)
			s.RequireCollect(project, zeroGrace)
			require.Equal(t, []string{offer.URL}, s.listClonePacks())
		}
		time.Sleep(clonepack.PackLifetime)
		require.NoError(t, s.Sweep(t.Context(), maintenance.Policy{UsesDefaultGrace: true, UsesDefaultRetention: true}, time.Minute))
		assert.Empty(t, maintenancetest.ListKeys(t, s.store, keys.DerivedRoot))
	})
}

func TestPackIsOfferedOnlyToClonesThatAskForAllOfIt(t *testing.T) {
	runOnServer(t, func(t *testing.T, s *server) {
		require.NotNil(t, s.createDemand(secretCommit))
		child, unrelated := maintenancetest.NewCommit("child", secretCommit), maintenancetest.NewCommit("reused name")
		s.Push(project, "main", secretCommit, child)
		assert.NotNil(t, s.findOffer(child))
		assert.Nil(t, s.findOffer(baseCommit))

		s.Submit(project, repostate.Operation{Delete: &repostate.Delete{}})
		s.Push(project, "main", noCommit, unrelated)
		assert.Nil(t, s.findOffer(unrelated))
	})
}

func TestPurgeDeletesPackOfWriterPausedAtAnyWrite(t *testing.T) {
	for _, suffix := range []string{".claim", ".pack", ".tips"} {
		runOnServer(t, func(t *testing.T, s *server) {
			writer := startServer(t, s.store)
			pause := writer.PauseBefore(func(request objstore.Request) bool {
				return request.Kind != objstore.KindGet && strings.HasSuffix(request.Key, suffix)
			})
			go writer.createDemand(secretCommit)
			<-pause.Reached
			s.purgeSecret()
			pause.Resume()
			time.Sleep(time.Minute)
			assert.Empty(t, s.listClonePacks(), suffix)
		})
	}
}

func TestCloneDoesNotWaitForStoppedWriter(t *testing.T) {
	runOnServer(t, func(t *testing.T, s *server) {
		writer := startServer(t, s.store)
		pause := writer.PauseBefore(func(request objstore.Request) bool {
			return request.Kind == objstore.KindPut && strings.HasSuffix(request.Key, ".pack")
		})
		go writer.createDemand(secretCommit)
		<-pause.Reached
		assert.Nil(t, s.findOffer(secretCommit))
		time.Sleep(11 * time.Minute)
		assert.NotNil(t, s.createDemand(secretCommit))
	})
}

func TestTreeIsOfferedOnlyToItsScopeAndUntilARewind(t *testing.T) {
	runOnServer(t, func(t *testing.T, s *server) {
		s.scope.IsShallow = true
		require.NotNil(t, s.createDemand(secretCommit))
		for _, s.scope = range []clonepack.Scope{{}, {OmitsBlobs: true}, {IsShallow: true, OmitsBlobs: true}} {
			assert.Nil(t, s.findOffer(secretCommit))
		}
		s.scope = clonepack.Scope{IsShallow: true}
		require.NotNil(t, s.findOffer(secretCommit))

		s.Push(project, "main", secretCommit, baseCommit)

		assert.Nil(t, s.findOffer(secretCommit))
		_, err := s.Purge(t.Context(), project, nil, maintenance.Observer{})
		require.NoError(t, err)
		assert.Empty(t, s.listClonePacks())
	})
}

func TestWriterThatWasPausedAcrossAPurgeStoresNoPack(t *testing.T) {
	runOnServer(t, func(t *testing.T, s *server) {
		writer := startServer(t, s.store)
		pause := writer.PauseBefore(func(request objstore.Request) bool {
			return request.Kind == objstore.KindPut && strings.HasSuffix(request.Key, ".pack")
		})
		go writer.createDemand(secretCommit)
		<-pause.Reached
		s.purgeSecret()
		writer.PauseBefore(func(request objstore.Request) bool { return request.Kind == objstore.KindDelete }) // It never resumes.
		pause.Resume()
		time.Sleep(time.Minute)
		assert.Empty(t, s.listClonePacks())
	})
}
