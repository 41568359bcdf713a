package maintenance_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

var regroupSeedCount = flag.Int("regroup-seed-count", 6, "number of schedules of TestRandomSchedulesWithPausedRegroupings")

// regroupSchedule changes one repository while jobs with small segments are paused at random requests.
type regroupSchedule struct {
	*cluster
	random *rand.Rand
	name   reponame.Name
	// history is that of main. retained holds the discarded commits that no purge has removed.
	history, retained []maintenancetest.Commit
	forkTips          map[reponame.Name]object.ID
	historyLengths    map[object.ID]int
	// jobEndings resume or kill the paused jobs.
	jobEndings     []func()
	hadBlobSegment bool
}

func (s *regroupSchedule) pushVersions() {
	content := make([]byte, versionSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for range 1 + s.random.IntN(5) {
		parent := s.history[len(s.history)-1]
		s.history = append(s.history, maintenancetest.NewCommit(fmt.Sprint(string(content), s.random.Uint64()), parent))
		s.historyLengths[s.history[len(s.history)-1].ID] = len(s.history)
		s.Sync(s.name)
		s.Push(s.name, "main", parent, s.history[len(s.history)-1])
	}
}

func (s *regroupSchedule) rewindMain() (discarded []maintenancetest.Commit) {
	s.pushVersions()
	length := 1 + s.random.IntN(len(s.history)-1)
	s.Push(s.name, "main", s.history[len(s.history)-1], maintenancetest.Commit{ID: s.history[length-1].ID})
	discarded, s.history = slices.Clone(s.history[length:]), s.history[:length]
	return discarded
}

func (s *regroupSchedule) startPausedJob() {
	instance, name, collects, crashes := s.startInstance(), s.name, s.random.IntN(2) == 0, s.random.IntN(2) == 0
	maintainer, pause := newSmallMaintainer(s.t, instance), instance.PauseAfterRequests(s.random.IntN(40+12*len(s.history)))
	running := startTask(s.t, func(ctx context.Context) {
		if collects { // Either job may fail after a concurrent change.
			_, _ = maintainer.Collect(ctx, name, zeroGrace, maintenance.Observer{})
		} else {
			_ = maintainer.Optimize(ctx, name, maintenance.Observer{})
		}
	})
	select {
	case <-pause.Reached:
	case <-running.done:
	}
	s.jobEndings = append(s.jobEndings, func() {
		if crashes {
			running.cancel()
			instance.Stop()
		}
		pause.Resume()
		select {
		case <-running.done:
		case <-time.After(time.Hour):
			require.FailNow(s.t, "a resumed job did not end")
		}
	})
}

func (s *regroupSchedule) endJob() {
	if len(s.jobEndings) > 0 {
		index := s.random.IntN(len(s.jobEndings))
		s.jobEndings[index]()
		s.jobEndings = slices.Delete(s.jobEndings, index, index+1)
	}
}

func (s *regroupSchedule) purgeSecret() {
	secret := s.rewindMain()[0]
	request := purge.Request{ObjectIDs: []object.ID{secret.BlobID}, KeepsOtherObjects: s.random.IntN(2) == 0}
	result, err := newSmallMaintainer(s.t, s.startInstance()).RunPurge(s.t.Context(), s.name, request, maintenance.Observer{})
	require.NoError(s.t, err)
	for s.retained = nil; len(s.jobEndings) > 0; {
		s.endJob()
	}
	require.False(s.t, s.HasObject(s.name, secret.BlobID))
	for _, holder := range result.Holders {
		require.Contains(s.t, s.forkTips, holder.Repository)
	}
	contents := s.readBucket()
	for _, key := range slices.Concat(s.listKeys(keys.PacksRoot), s.listKeys(keys.HintsRoot)) {
		require.False(s.t, len(result.Holders) == 0 && bytes.Contains(contents[key], secret.BlobID.Bytes()), key)
	}
}

func (s *regroupSchedule) runStep(newName reponame.Name) {
	switch action := s.random.IntN(20); {
	case action < 5:
		s.pushVersions()
	case action < 12:
		s.startPausedJob()
	case action < 15:
		s.endJob()
	case action == 15:
		s.retained = append(s.retained, s.rewindMain()...)
	case action < 18:
		s.purgeSecret()
	case action == 18:
		s.forkRepository(s.name, newName)
		s.forkTips[newName] = s.history[len(s.history)-1].ID
	default:
		renameRepository(s.cluster, s.name, newName)
		s.name = newName
	}
	s.hadBlobSegment = s.hadBlobSegment || slices.ContainsFunc(s.Sync(s.name).Packs, odb.IsBlobSegment)
}

func (s *regroupSchedule) checkAfterSweeps() {
	for len(s.jobEndings) > 0 {
		s.endJob()
	}
	sweeper := newSmallMaintainer(s.t, s.startInstance())
	runSweeps := func(count int) (slot uint64) {
		for range count {
			time.Sleep(2 * maintenance.DefaultGrace)
			require.NoError(s.t, sweeper.Sweep(s.t.Context(), defaultPolicy, time.Minute))
		}
		return s.Sync(s.name).Slot
	}
	assert.Equal(s.t, runSweeps(6), runSweeps(2), "maintenance must end")
	assert.Zero(s.t, sweeper.GetStats().FailureCount)
	assert.False(s.t, s.Sync(s.name).HasCondemnedPacks())
	for _, commit := range s.retained {
		assert.NoError(s.t, cloneHistory(s.t, s.store, s.name, commit.ID, s.historyLengths[commit.ID]))
	}
	s.forkTips[s.name] = s.history[len(s.history)-1].ID
	for _, name := range slices.Sorted(maps.Keys(s.forkTips)) {
		s.requireIntact(name)
		assert.NoError(s.t, cloneHistory(s.t, s.store, name, s.forkTips[name], s.historyLengths[s.forkTips[name]]))
	}
}

func TestRandomSchedulesWithPausedRegroupings(t *testing.T) {
	t.Parallel()
	var regroupedCount atomic.Int64
	t.Cleanup(func() { assert.Positive(t, regroupedCount.Load()) })
	for seed := range *regroupSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runOnCluster(t, func(_ *testing.T, c *cluster) {
				s := &regroupSchedule{
					cluster: c, random: rand.New(rand.NewPCG(uint64(seed), 0)), name: project,
					history: []maintenancetest.Commit{baseCommit}, forkTips: map[reponame.Name]object.ID{}, historyLengths: map[object.ID]int{baseCommit.ID: 1},
				}
				for index := range 24 {
					s.runStep(reponame.Name(fmt.Sprint("team/name-", index)))
				}
				if s.checkAfterSweeps(); s.hadBlobSegment {
					regroupedCount.Add(1)
				}
			})
		})
	}
}
