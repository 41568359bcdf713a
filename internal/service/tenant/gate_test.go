package tenant_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/service/tenant"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

// getClientAdmin returns the service as the API uses it.
func (s server) getClientAdmin() *repoadmin.Service {
	return s.Node.Admin.WithRequest(commit.Request{CheckAccess: func(context.Context) error { return nil }})
}

// measureQuietPush returns the cost of a push to an idle instance, with the revocation check of a transport, and with its background work.
func (s server) measureQuietPush(name reponame.Name) (requestCount int, latency time.Duration) {
	time.Sleep(time.Minute)
	s.Recorder.Reset()
	require.NoError(s.t, s.Node.Revocations.LoadList(s.t.Context()))
	startedAt := time.Now()
	require.True(s.t, s.pushBytes(name, 10).IsAccepted())
	latency = time.Since(startedAt)
	time.Sleep(time.Hour)
	for _, request := range s.Recorder.GetStats().Requests { // The probes of the repository's log have a random schedule.
		if !strings.HasPrefix(request.Key, keys.GetPrefix(keys.LogRoot, name)) {
			requestCount++
		}
	}
	return requestCount, latency
}

func TestQuietPushGainsNoRequestWithoutAQuotaAndNoRoundTripWithOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		enforcing := f.startServer()
		exempt := server{maintenancetest.StartInstanceWithOptions(t, f.store, node.Options{}), f}
		enforcing.setSettings("configured", tenant.Settings{Webhook: tenant.Webhook{URL: "http://receiver.invalid"}})
		enforcing.setSettings("limited", tenant.Settings{MaxBytes: 1 << 30})
		exempt.measureQuietPush("baseline/app")
		expectedCount, expectedLatency := exempt.measureQuietPush("baseline/app")
		for name, addedCount := range map[reponame.Name]int{"unset/app": 0, "configured/app": 0, "limited/app": 8} {
			enforcing.measureQuietPush(name)
			requestCount, latency := enforcing.measureQuietPush(name)
			assert.Equal(t, expectedCount+addedCount, requestCount, name)
			assert.Equal(t, expectedLatency, latency, name)
		}
		enforcing.Recorder.Reset()
		time.Sleep(24 * time.Hour)
		assert.Zero(t, enforcing.countRequests(), "an idle tenant")
	})
}

func TestReadOnlyAppliesWithinMaxAgeAndAllowsForksAndCommands(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		operator, s, ctx := f.startServer(), f.startServer(), t.Context()
		s.pushBytes("acme/app", 10)
		s.pushBytes("globex/app", 10)
		operator.setSettings("acme", tenant.Settings{ReadOnly: true})
		assert.Equal(t, repostate.Restricted, operator.pushBytes("acme/app", 10).Code)
		time.Sleep(revocation.MaxAge)
		assert.Equal(t, "namespace acme is read-only", s.pushBytes("acme/app", 10).Message)
		admin := s.getClientAdmin()
		requireRefusal := func(_ any, err error) { require.ErrorContains(t, err, "namespace acme is read-only") }
		requireRefusal(admin.Create(ctx, "tester", "acme/new", repoadmin.CreateOptions{}))
		requireRefusal(admin.Configure(ctx, "tester", "acme/app", repoadmin.Changes{DefaultBranch: "other"}))
		requireRefusal(admin.Delete(ctx, "tester", "acme/app"))
		requireRefusal(admin.Rename(ctx, "tester", "acme/app", "globex/new"))
		requireRefusal(admin.Rename(ctx, "tester", "globex/app", "acme/new"))
		requireRefusal(admin.Fork(ctx, "tester", "globex/app", "acme/new"))
		assert.Empty(t, s.Sync("globex/app").Pins)
		assert.Equal(t, repostate.Active, s.Sync("globex/app").Status)
		s.requireSuccess(admin.Fork(ctx, "tester", "acme/app", "globex/fork"))
		s.requireSuccess(s.Node.Admin.Delete(ctx, "cli", "acme/app"))
	})
}

func TestRefusedForkStoresNoRefFile(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		s, commit := f.startServer(), f.newCommit(10)
		s.Push("globex/app", "main", maintenancetest.Commit{}, commit)
		s.CreateRefs("globex/app", commit, maintenancetest.ListIdleBranches(1100)...)
		s.setSettings("acme", tenant.Settings{ReadOnly: true})
		_, err := s.getClientAdmin().Fork(t.Context(), "tester", "globex/app", "acme/new")
		require.ErrorContains(t, err, "namespace acme is read-only")
		assert.Empty(t, maintenancetest.ListKeys(t, f.store, keys.GetPrefix(keys.PacksRoot, "acme/new")))
		s.requireSuccess(s.getClientAdmin().Fork(t.Context(), "tester", "globex/app", "globex/new"))
	})
}

func TestFullQuotaAllowsDeletionsWhichFreeIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		s, ctx, branch := f.startServer(), t.Context(), f.newCommit(10)
		for _, name := range []reponame.Name{"acme/app", "acme/large", "globex/large"} {
			s.pushBytes(name, packSize)
		}
		s.Push("acme/app", "topic", maintenancetest.Commit{}, branch)
		s.setSettings("acme", tenant.Settings{MaxBytes: 3 * packSize / 2})
		assert.Contains(t, s.pushBytes("acme/app", 10).Message, "namespace acme would exceed its quota")
		admin := s.getClientAdmin()
		requireRefusal := func(_ any, err error) { require.ErrorContains(t, err, "would exceed its quota") }
		requireRefusal(admin.Create(ctx, "tester", "acme/new", repoadmin.CreateOptions{}))
		s.Push("acme/app", "topic", branch, maintenancetest.Commit{})
		s.requireSuccess(admin.Delete(ctx, "tester", "acme/large"))
		assert.True(t, s.pushBytes("acme/app", 10).IsAccepted())
		assert.False(t, s.pushBytes("acme/app", packSize).IsAccepted())
		requireRefusal(admin.Restore(ctx, "tester", "acme/large", repoadmin.RestoreOptions{}))
		requireRefusal(admin.Fork(ctx, "tester", "globex/large", "acme/new"))
		requireRefusal(admin.Rename(ctx, "tester", "globex/large", "acme/new"))
		s.requireSuccess(admin.Fork(ctx, "tester", "acme/app", "acme/fork"))
	})
}

func TestConcurrentWritesOfOneInstanceNeverExceedTheQuota(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		s := f.startServer()
		s.setSettings("acme", tenant.Settings{MaxBytes: 21 * packSize / 2})
		var pushes sync.WaitGroup
		for index := range 32 {
			commit := f.newCommit(packSize)
			pushes.Go(func() {
				time.Sleep(time.Duration(index/4) * 700 * time.Millisecond)
				_, err := s.TryPush(t.Context(), reponame.Name(fmt.Sprint("acme/app", index)), "main", maintenancetest.Commit{}, commit)
				assert.NoError(t, err)
			})
		}
		pushes.Wait()
		assert.InDelta(t, 10*packSize, s.measureBytes("acme"), packSize/2)
	})
}

func TestWriteCountsOnEveryInstanceWithinTenSeconds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first, second := f.startServer(), f.startServer()
		first.setSettings("acme", tenant.Settings{MaxBytes: 3 * packSize / 2})
		require.True(t, first.pushBytes("acme/a", 10).IsAccepted())
		require.True(t, first.pushBytes("acme/a", packSize).IsAccepted())
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); {
			require.True(t, second.pushBytes("acme/b", 10).IsAccepted())
		}
		assert.False(t, second.pushBytes("acme/b", packSize/2).IsAccepted())
		assert.False(t, f.startServer().pushBytes("acme/b", packSize/2).IsAccepted())
	})
}

func TestBusyNamespaceWithAQuotaMeasuresAtARateThatIgnoresItsWrites(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const duration, instanceCount = 30 * time.Second, 10
		f.startServer().setSettings("acme", tenant.Settings{MaxBytes: 1 << 30})
		measurementCount := f.countMeasurements()
		var writers sync.WaitGroup
		for index := range instanceCount {
			s := server{f.startServer().Instance, &fixture{t: t, random: newRandom(byte(index))}}
			writers.Go(func() {
				for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
					assert.True(t, s.pushBytes(reponame.Name(fmt.Sprint("acme/app", index)), 10).IsAccepted())
				}
			})
		}
		writers.Wait()
		t.Log(measurementCount.Load(), "measurements")
		assert.Less(t, measurementCount.Load(), int64(2*duration/time.Second))
	})
}
