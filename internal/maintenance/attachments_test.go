package maintenance_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/odb/packgen"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func newRandomContent(seed, size int) string {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(content)
	return string(content)
}

// mergeLivePacks replaces the newest packCount live packs of project with the output of a pack merge.
func (c *cluster) mergeLivePacks(instance *maintenancetest.Instance, packCount int, detachment repack.Detachment) *repostate.Pack {
	state := instance.Sync(project)
	return c.mergePacks(instance, project, state, state.Packs[len(state.Packs)-packCount:], detachment)
}

// mergePacks replaces inputs, which are live in state, with one merged pack.
func (c *cluster) mergePacks(instance *maintenancetest.Instance, name reponame.Name, state *repostate.State, inputs []*repostate.Pack, detachment repack.Detachment) *repostate.Pack {
	repo := instance.Open(name)
	instance.Recorder.Reset()
	output, err := repack.MergePacks(c.t.Context(), repo.OpenObjects(state), inputs, repack.Options{KeepsPointers: true, Detachment: detachment})
	require.NoError(c.t, err)
	defer output.Close()
	result, err := job.SubmitUpload(c.t.Context(), repo, repostate.Operation{ValidatedAt: state.Slot, Replace: repostate.NewReplace(inputs)}, output)
	require.NoError(c.t, err)
	return result.Pack
}

var largeBlobs = repack.Detachment{MinBlobBytes: 64 << 10, MinBlobPercent: 50}

// pushLargeBlobs creates count branches, each with one incompressible file of size bytes.
func (c *cluster) pushLargeBlobs(count, size int) (commits []maintenancetest.Commit) {
	for index := range count {
		commits = append(commits, maintenancetest.NewCommit(newRandomContent(index, size)))
		c.Push(project, fmt.Sprint("large-", index), noCommit, commits[index])
	}
	return commits
}

// writePack returns the entries of the pack that instance writes for the history of commits.
func writePack(ctx context.Context, instance *maintenancetest.Instance, name reponame.Name, commits []maintenancetest.Commit, options packgen.Options) ([]pack.Entry, error) {
	objects := instance.Open(name).OpenObjects(instance.Sync(name))
	var plan *packgen.Plan
	var output bytes.Buffer
	err := objects.Retry(ctx, func() (err error) {
		history := reach.NewSet(objects)
		var tips []object.ID
		for _, commit := range commits {
			tips = append(tips, commit.ID)
		}
		if err = history.AddHistory(ctx, tips); err == nil {
			plan, err = packgen.PlanPack(ctx, history, options)
		}
		return err
	})
	if err == nil {
		err = plan.Write(ctx, &output)
	}
	if err != nil {
		return nil, err
	}
	indexed, err := pack.Index(ctx, &output, pack.IndexOptions{Limits: pack.NoLimits})
	if err != nil {
		return nil, err
	}
	return indexed.Entries, indexed.Spool.Close()
}

// requireServed requires that instance sends the blob of each of commits.
func requireServed(t *testing.T, instance *maintenancetest.Instance, name reponame.Name, commits ...maintenancetest.Commit) {
	t.Helper()
	entries, err := writePack(t.Context(), instance, name, commits, packgen.Options{OffsetDeltas: true})
	require.NoError(t, err)
	for _, commit := range commits {
		require.True(t, slices.ContainsFunc(entries, func(entry pack.Entry) bool { return entry.ID == commit.BlobID }))
	}
}

// collectWhileBusy collects name after the grace period of all its uploads. A new push keeps the collection from repacking.
func (c *cluster) collectWhileBusy(name reponame.Name) maintenance.Report {
	time.Sleep(maintenance.DefaultGrace + time.Minute)
	label := fmt.Sprint("busy-", time.Now().UnixNano())
	c.Push(name, label, noCommit, maintenancetest.NewCommit(label))
	return c.startInstance().RequireCollect(name, defaultPolicy)
}

func TestPackMergeNeitherReadsNorWritesLargeBlobs(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		const count, size = 8, 1 << 20
		commits, merger := c.pushLargeBlobs(count, size), c.startInstance()
		merged := c.mergeLivePacks(merger, count, largeBlobs)
		stats := merger.Recorder.GetStats()
		assert.Less(t, stats.BytesRead, int64(count*80<<10))
		assert.Less(t, stats.BytesWritten, int64(count<<10))
		assert.InDelta(t, count*size, attachment.GetContentSize(merged), 20<<10)

		c.Push(project, "small", noCommit, topicCommit)
		merged = c.mergeLivePacks(merger, 2, largeBlobs)
		assert.Less(t, merger.Recorder.GetStats().BytesRead, int64(20<<10))
		assert.EqualValues(t, count, attachment.Count(merged))

		reader := c.startInstance()
		reader.Sync(project)
		reader.Recorder.Reset()
		requireServed(t, reader, project, commits...)
		assert.LessOrEqual(t, reader.Recorder.GetStats().RoundTrips, 4)
		assert.Less(t, reader.Recorder.GetStats().BytesRead, int64(count*size*21/20))
		c.requireIntact(project)
	})
}

func TestPackMergeCopiesTheBlobsThatDetachmentDoesNotSelect(t *testing.T) {
	t.Parallel()
	base := []byte(newRandomContent(1, 200<<10))
	var withDelta packtest.Builder
	withDelta.AddObject(object.TypeBlob, base)
	withDelta.AddRefDelta(object.SHA1.HashObject(object.TypeBlob, base), pack.CreateDelta(nil, base, append(slices.Clone(base), 'x'), len(base)))
	smallFiles := map[string]string{"a": newRandomContent(2, 70<<10)}
	for index := range 3 {
		smallFiles[fmt.Sprint("b", index)] = newRandomContent(3+index, 30<<10)
	}
	for description, commit := range map[string]maintenancetest.Commit{
		"small blob":            maintenancetest.NewCommit(newRandomContent(0, 60<<10)),
		"minor share of a push": maintenancetest.NewCommitWithFiles(smallFiles),
		"delta base":            {ID: baseCommit.ID, Pack: withDelta.BuildPack()},
	} {
		t.Run(description, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				c.Push(project, "topic", noCommit, commit)
				assert.False(t, attachment.IsOwner(c.mergeLivePacks(c.Instance, len(c.Sync(project).Packs), largeBlobs)))
				c.requireIntact(project)
			})
		})
	}
}

func TestOnlyARepositoryWhoseRepacksLagGetsAttachments(t *testing.T) {
	t.Parallel()
	for minUnoptimizedBytes, isExpected := range map[int64]bool{0: false, 1 << 20: true} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			c.pushLargeBlobs(1, 4<<20) // Its segment is large enough that no repack is due.
			c.RequireCollect(project, zeroGrace)
			for index := range 8 {
				c.Push(project, fmt.Sprint("topic-", index), noCommit, maintenancetest.NewCommit(newRandomContent(10+index, 200<<10)))
			}
			options := maintenance.Options{Store: c.Recorder, OpenRepository: c.Open}
			if minUnoptimizedBytes > 0 {
				options.Attachments = job.AttachmentPolicy{Detachment: largeBlobs, MinUnoptimizedBytes: minUnoptimizedBytes}
			}
			maintainer := maintenance.New(options)
			defer maintainer.Close()
			require.NoError(t, maintainer.Compact(t.Context(), project))
			require.Len(t, c.Sync(project).Packs, 2)
			assert.Equal(t, isExpected, attachment.IsOwner(c.Sync(project).Packs[1]))
		})
	}
}

func TestEveryReadFollowsAPointer(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100 << 10, 3 << 20, 9 << 20} {
		runOnCluster(t, func(t *testing.T, c *cluster) {
			content := newRandomContent(0, size)
			first := maintenancetest.NewCommit(content)
			second := maintenancetest.NewCommit(content+"more", first)
			c.Push(project, "topic", noCommit, first)
			c.Push(project, "topic", first, second)
			require.EqualValues(t, 2, attachment.Count(c.mergeLivePacks(c.Instance, 3, largeBlobs)))

			reader := c.startInstance()
			objects := reader.Open(project).OpenObjects(reader.Sync(project))
			_, read, err := objects.ReadObject(t.Context(), first.BlobID)
			require.NoError(t, err)
			require.Equal(t, first.BlobID, object.SHA1.HashObject(object.TypeBlob, read))
			require.NoError(t, objects.VisitWholeEntries(t.Context(), []object.ID{first.BlobID}, func(_ int, entry []byte) error {
				assert.Greater(t, len(entry), size)
				return nil
			}))
			requireServed(t, reader, project, second, first)

			hints := packgen.DeltaHints{Paths: map[object.ID]string{first.BlobID: "file", second.BlobID: "file"}}
			entries, err := writePack(t.Context(), reader, project, []maintenancetest.Commit{second}, packgen.Options{OffsetDeltas: true, DeltaHints: hints})
			require.NoError(t, err)
			require.Len(t, entries, 6)
			if size < 1<<20 {
				assert.True(t, slices.ContainsFunc(entries, func(entry pack.Entry) bool { return entry.Type == object.TypeBlob && entry.BaseOffset != 0 }))
			}
			c.startInstance().RequireCollect(project, zeroGrace)
			c.assertSettled(project)
		})
	}
}

func TestSettledRepositoryIsTheSameWithAndWithoutAttachments(t *testing.T) {
	t.Parallel()
	var segments []*repostate.Pack
	for _, detachment := range []repack.Detachment{{}, largeBlobs} {
		runOnCluster(t, func(_ *testing.T, c *cluster) {
			c.pushLargeBlobs(8, 100<<10)
			c.mergeLivePacks(c.Instance, 9, detachment)
			c.runSweeps(4 * maintenance.DefaultGrace)
			c.assertSettled(project)
			segments = append(segments, c.Sync(project).Packs...)
		})
	}
	require.Len(t, segments, 2)
	assert.Equal(t, segments[0].Summary, segments[1].Summary)
}

func TestCollectionKeepsAttachmentsUntilTheGracePeriodOfTheirOwnerEnds(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		commits := c.pushLargeBlobs(4, 100<<10)
		smallKey := c.Push(project, "small", noCommit, topicCommit).Pack.Key
		c.mergeLivePacks(c.Instance, 6, largeBlobs)
		attachmentKeys := c.ListAttachmentKeys(project)
		report := c.collectWhileBusy(project)
		assert.Subset(t, c.listKeys(keys.UploadsRoot), attachmentKeys)
		assert.NotContains(t, c.listKeys(keys.UploadsRoot), smallKey)
		assert.Equal(t, 2+len(attachmentKeys), report.Live.KeyCount)
		requireServed(t, c.startInstance(), project, commits...)

		c.RequireCollect(project, maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention, Exhaustive: true})
		require.Empty(t, c.ListAttachmentKeys(project))
		assert.Subset(t, c.listKeys(keys.UploadsRoot), attachmentKeys)
		c.runSweeps(3 * maintenance.DefaultGrace)
		c.assertSettled(project)
	})
}

func TestCollectionKeepsTheWholeRangeOfADamagedAttachmentList(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		commits := c.PushAttachments(project, "topic")
		attachmentKeys, owner := c.ListAttachmentKeys(project), c.Sync(project).Packs[len(c.Sync(project).Packs)-1]
		summary, err := storedpack.ParseSummary(owner.Summary)
		require.NoError(t, err)
		original, err := c.store.Get(t.Context(), owner.Key, objstore.Range{})
		require.NoError(t, err)
		c.corruptPack(owner.Key, int(summary.PackSize)+10)
		c.collectWhileBusy(project)
		assert.Subset(t, c.listKeys(keys.UploadsRoot), attachmentKeys)
		c.requireAttachmentProblem(owner.Key, "", true)

		require.NoError(t, c.store.Put(t.Context(), owner.Key, objstore.NewBody(original)))
		requireServed(t, c.startInstance(), project, commits...)
	})
}

func TestPinsKeepAttachments(t *testing.T) {
	t.Parallel()
	const renamed reponame.Name = "team/renamed"
	runOnCluster(t, func(t *testing.T, c *cluster) {
		commits := c.PushAttachments(project, "topic")
		attachmentKeys := c.ListAttachmentKeys(project)
		c.forkRepository(project, fork)
		_, err := c.Node.Admin.Rename(t.Context(), "tester", fork, renamed)
		require.NoError(t, err)
		c.RequireCollect(project, zeroGrace)
		c.RequireCollect(fork, zeroGrace)
		assert.Subset(t, c.listKeys(keys.UploadsRoot), attachmentKeys)
		requireServed(t, c.startInstance(), renamed, commits...)
		c.requireIntact(project)

		_, err = c.Node.Admin.Delete(t.Context(), "tester", renamed)
		require.NoError(t, err)
		for _, name := range []reponame.Name{renamed, fork, project} {
			c.RequireCollect(name, purgePolicy)
		}
		assert.Empty(t, c.listKeys(keys.GetPrefix(keys.UploadsRoot, project)))
	})
}

func TestPurgeDeletesTheAttachmentsThatHoldAnObject(t *testing.T) {
	t.Parallel()
	for description, selectID := range map[string]func(maintenancetest.Commit) object.ID{
		"attached blob":          func(commit maintenancetest.Commit) object.ID { return commit.BlobID },
		"commit beside the blob": func(commit maintenancetest.Commit) object.ID { return commit.ID },
	} {
		t.Run(description, func(t *testing.T) {
			runOnCluster(t, func(t *testing.T, c *cluster) {
				secretKey := c.Push(project, "leak", noCommit, parentlessSecret).Pack.Key
				commits := c.PushAttachments(project, "topic")
				require.Contains(t, c.ListAttachmentKeys(project), secretKey)
				c.collectWhileBusy(project)
				c.Push(project, "leak", parentlessSecret, noCommit)
				request := purge.Request{ObjectIDs: []object.ID{selectID(parentlessSecret)}, KeepsOtherObjects: true}
				require.Empty(t, c.requirePurge(project, request).Holders)
				assert.NotContains(t, c.listKeys(keys.UploadsRoot), secretKey)
				requireServed(t, c.startInstance(), project, commits...)
			})
		})
	}
}

var parentlessSecret = maintenancetest.NewCommit("a secret without a parent")

func TestRepeatedPushReplacesAnUnreadableAttachment(t *testing.T) {
	t.Parallel()
	for damage, damageKey := range map[string]func(*cluster, string){
		"lost":      func(c *cluster, key string) { require.NoError(c.t, c.store.Delete(c.t.Context(), key)) },
		"corrupted": func(c *cluster, key string) { c.corruptPack(key, 100<<10) },
	} {
		for _, mergedPackCount := range []int{0, 1, 2} {
			t.Run(fmt.Sprint(damage, ", then a merge of ", mergedPackCount), func(t *testing.T) {
				runOnCluster(t, func(t *testing.T, c *cluster) {
					commits := c.pushLargeBlobs(3, 200<<10)
					key := c.Sync(project).Packs[1].Key
					owner := c.mergeLivePacks(c.Instance, 3, largeBlobs)
					damageKey(c, key)
					c.requireAttachmentProblem(owner.Key, key, damage == "lost")
					requireServed(t, c.startInstance(), project, commits[1:]...)
					_, err := writePack(t.Context(), c.startInstance(), project, commits[:1], packgen.Options{})
					require.ErrorIs(t, err, odb.ErrDamaged)
					require.ErrorContains(t, err, key)

					c.startInstance().Push(project, "copy", noCommit, commits[0])
					if mergedPackCount > 0 {
						c.mergeLivePacks(c.startInstance(), mergedPackCount, largeBlobs)
					}
					requireServed(t, c.startInstance(), project, commits...)
					c.startInstance().RequireCollect(project, zeroGrace)
					requireServed(t, c.startInstance(), project, commits...)
					c.assertSettled(project)
				})
			})
		}
	}
}

// requireAttachmentProblem requires that verify reports the attachment with key in the pack with ownerKey, and so does its quick check if isFoundQuickly.
func (c *cluster) requireAttachmentProblem(ownerKey, key string, isFoundQuickly bool) {
	for _, isQuick := range slices.Compact([]bool{false, isFoundQuickly}) {
		cold := c.startInstance()
		report, err := verify.Check(c.t.Context(), project, verify.Options{Store: cold.Recorder, Logs: cold.Node.Logs, Objects: cold.Node.Objects, Quick: isQuick})
		require.NoError(c.t, err)
		require.Len(c.t, report.Problems, 1)
		require.Equal(c.t, ownerKey, report.Problems[0].Subject)
		require.Contains(c.t, report.Problems[0].Message, key)
	}
}

func TestCollectionDeletesNothingWhileAnAttachmentIsMissing(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		c.PushAttachments(project, "topic")
		lostKey := c.ListAttachmentKeys(project)[2]
		require.NoError(t, c.store.Delete(t.Context(), lostKey))
		time.Sleep(2 * maintenance.DefaultGrace)
		c.Push(project, "recent", noCommit, topicCommit)
		storeKeys := c.listKeys(keys.UploadsRoot)
		_, err := c.startInstance().TryCollect(t.Context(), project, defaultPolicy)
		require.ErrorContains(t, err, lostKey)
		assert.Subset(t, c.listKeys(keys.UploadsRoot), storeKeys)
	})
}

// A client can compute the content of a pointer from the key of its upload.
func TestPackMergeCopiesABlobWhosePointerEqualsAnotherBlob(t *testing.T) {
	t.Parallel()
	runOnCluster(t, func(t *testing.T, c *cluster) {
		commits := c.pushLargeBlobs(1, 100<<10)
		owner := c.mergeLivePacks(c.Instance, 2, largeBlobs)
		pointers, err := c.Open(project).OpenObjects(c.Sync(project)).ReadPointers(t.Context(), owner)
		require.NoError(t, err)
		for _, pointer := range pointers {
			commits = append(commits, maintenancetest.NewCommit(string(pointer.EncodeContent())))
		}
		c.Push(project, "pointer", noCommit, commits[1])
		assert.False(t, attachment.IsOwner(c.mergeLivePacks(c.Instance, 2, largeBlobs)))
		requireServed(t, c.startInstance(), project, commits...)
	})
}

func TestAttachmentsSurviveAPauseAtEveryRequest(t *testing.T) {
	t.Parallel()
	var commits []maintenancetest.Commit
	pushGroup := func(c *cluster) { commits = c.PushMergeGroup(project, "topic") }
	pushAttachments := func(c *cluster) { commits = c.PushAttachments(project, "topic") }
	collect := func(c *cluster) { c.startInstance().RequireCollect(project, zeroGrace) }
	check := func(t *testing.T, c *cluster) {
		requireServed(t, c.startInstance(), project, commits...)
		c.requireIntact(project)
	}
	for description, scenario := range map[string]interleaving{
		"merge beside a repack and collection": {prepare: pushGroup, runMeanwhile: collect, runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
			assert.NoError(c.t, paused.TryMergeWithAttachments(ctx, project))
		}},
		"collection beside a merge": {
			prepare: func(c *cluster) {
				pushGroup(c)
				time.Sleep(2 * time.Second)
				c.Submit(project, repostate.Operation{Fence: &repostate.Fence{}})
			},
			runPaused: func(ctx context.Context, c *cluster, paused *maintenancetest.Instance) {
				_, err := paused.TryCollect(ctx, project, maintenance.Policy{Grace: time.Second, Retention: time.Hour})
				assert.NoError(c.t, err)
			},
			runMeanwhile: func(c *cluster) {
				require.NoError(c.t, c.TryMergeWithAttachments(c.t.Context(), project))
				time.Sleep(2 * time.Second)
			},
		},
		"fetch beside a repack and collection": {prepare: pushAttachments, runMeanwhile: collect, runPaused: func(_ context.Context, c *cluster, paused *maintenancetest.Instance) {
			requireServed(c.t, paused, project, commits...)
		}},
		"verify beside a repack and collection": {prepare: pushAttachments, runMeanwhile: collect, runPaused: func(_ context.Context, c *cluster, paused *maintenancetest.Instance) {
			report, err := paused.Verify(project)
			assert.NoError(c.t, err)
			assert.Empty(c.t, report.Problems)
		}},
	} {
		t.Run(description, func(t *testing.T) { // The scenarios share commits, so they do not run in parallel.
			scenario.check = check
			for requestCount, isReached := 0, true; isReached; requestCount++ {
				runOnCluster(t, func(t *testing.T, c *cluster) { isReached = scenario.runOnce(t, c, requestCount) })
			}
		})
	}
}
