package backup_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/buildqueue"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// coverNewBranches pushes enough branches for a routing run, and covers them.
func (f *fixture) coverNewBranches(name reponame.Name, label string) []maintenancetest.Commit {
	commits := f.PushMergeGroup(name, label)
	maintainer := maintenance.New(maintenance.Options{Store: f.Recorder, OpenRepository: f.Open, ThreadCount: 1, MemoryLimit: buildqueue.GetMemoryLimit(12)})
	defer maintainer.Close()
	require.NoError(f.t, maintainer.UpdateRoutingIndex(f.t.Context(), name))
	require.NotEmpty(f.t, f.Sync(name).RoutingRuns)
	return commits
}

func TestRestoredBucketFindsTheObjectsOfRunsThatTheBackupOmits(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		commits := f.coverNewBranches(project, "first")
		f.createSnapshot()

		restored := newFixture(t, f.restoreSnapshot(0), nil)
		commits = append(commits, restored.coverNewBranches(project, "second")...)
		commits = append(commits, restored.coverNewBranches(project, "third")...)

		reader := maintenancetest.StartInstance(t, restored.source)
		for _, commit := range commits {
			require.True(t, reader.HasObject(project, commit.BlobID))
		}
		require.False(t, reader.HasObject(project, object.SHA1.HashObject(object.TypeBlob, nil)))
		require.Zero(t, restored.Counters.FailureCount.Load())
	})
}

// Every step starts with a new run in each repository.
func TestCoveredPacksSurviveRandomMaintenance(t *testing.T) {
	seedCount, err := strconv.Atoi(os.Getenv("BACKUP_SEEDS"))
	if err != nil {
		seedCount = 4
	}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, func(t *testing.T, f *fixture) {
				h := &attachmentHistory{fixture: f, random: rand.New(rand.NewPCG(seed, 1))}
				f.coverNewBranches(randomNames[0], "first")
				for step := range 8 {
					h.runStep(step)
					requireAllIntact(t, f.source)
					for _, name := range randomNames {
						if f.Sync(name).Exists() {
							f.coverNewBranches(name, fmt.Sprint("covered-", step))
						}
					}
				}
				requireAllIntact(t, f.source)
				h.requireNoGarbage()
			})
		})
	}
}
