package backup_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// sealNewBranches adds a pack with attachments and enough others for a routing run, and seals most packs.
func (f *fixture) sealNewBranches(name reponame.Name, label string) []maintenancetest.Commit {
	commits := append(f.PushAttachments(name, label+"-attached"), f.PushMergeGroup(name, label)...)
	f.SealPacks(name)
	return commits
}

func TestRestoredBucketHasTheSealedPacksAndACollapsedCheckpoint(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		commits := f.sealNewBranches(project, "first")
		f.createSnapshot()
		commits = append(commits, f.PushMergeGroup(project, "second")...)
		f.SealPacks(project)
		f.createSnapshot()
		f.pruneBackup(1)

		restored := newFixture(t, f.restoreSnapshot(0), nil)

		assert.Equal(t, f.Sync(project).Packs, restored.Sync(project).Packs)
		assert.Equal(t, maintenancetest.ListKeys(t, f.source, keys.CohortsRoot), maintenancetest.ListKeys(t, restored.source, keys.CohortsRoot))
		for _, commit := range commits {
			require.True(t, restored.HasObject(project, commit.BlobID))
		}
	})
}

func TestLostBundleWithASealCostsNoSealedPack(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		commits := f.sealNewBranches(project, "first")
		for index := range 80 {
			f.Push(project, fmt.Sprint(strings.Repeat(strings.Repeat("b", 200)+"/", 4), index), noCommit, maintenancetest.Commit{ID: commits[0].ID})
		}
		backup := archive.Open(f.backup)
		index, err := backup.ReadIndex(t.Context(), f.createSnapshot().Snapshot)
		require.NoError(t, err)
		repo, err := backup.NewLocator(index).LoadRepository(t.Context(), project)
		require.NoError(t, err)
		deletePrefix(t, f.backup, repo.Directory.GetKey(repo.Manifest.Log.Bundles[0].Blob))

		target, _ := f.restoreDamagedSnapshot(0)

		restored := newFixture(t, target, nil)
		for _, commit := range commits {
			require.True(t, restored.HasObject(project, commit.BlobID))
		}
	})
}

// Every step starts with new cohorts in each repository.
func TestSealedPacksSurviveRandomMaintenance(t *testing.T) {
	seedCount, err := strconv.Atoi(os.Getenv("BACKUP_SEEDS"))
	if err != nil {
		seedCount = 4
	}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, func(t *testing.T, f *fixture) {
				h := &attachmentHistory{fixture: f, random: rand.New(rand.NewPCG(seed, 2))}
				f.sealNewBranches(randomNames[0], "first")
				for step := range 8 {
					h.runStep(step)
					requireAllIntact(t, f.source)
					for _, name := range randomNames {
						if f.Sync(name).Exists() {
							f.PushMergeGroup(name, fmt.Sprint("sealed-", step))
							require.NoError(t, f.TrySealPacks(t.Context(), name))
						}
					}
				}
				f.createSnapshot()
				f.requireCurrentSnapshot()
				h.requireNoGarbage()
			})
		})
	}
}
