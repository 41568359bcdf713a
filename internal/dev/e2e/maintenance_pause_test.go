package e2e

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logevent"
)

// slowStore leaves the test time to stop an instance between two of its store requests.
var slowStore = faultproxy.Faults{Latency: faultproxy.NewUniformLatency(300*time.Millisecond, 300*time.Millisecond)}

// startPausableCluster returns a cluster whose instance 0 the test stops. Instance 1 serves everything else.
func startPausableCluster(t *testing.T, env ...string) *Cluster {
	return StartCluster(t, devcluster.Options{InstanceCount: 2, Env: env})
}

func createPausableRepository(t *testing.T, cluster *Cluster) *maintainedRepository {
	r := createMaintainedRepository(t, cluster)
	r.remote = cluster.GetInstanceRemote(1, r.name)
	return r
}

// pausedCommand is a git command whose server is stopped.
type pausedCommand struct {
	instance *devcluster.Instance
	result   chan Result
}

// pauseGit runs git against instance 0, whose URL replaces "REMOTE" in arguments,
// and stops that instance when shouldPause holds or the command has ended. The store has faults until then.
func (r *maintainedRepository) pauseGit(faults faultproxy.Faults, shouldPause func() bool, arguments ...string) pausedCommand {
	paused := pausedCommand{instance: r.cluster.Instances[0], result: make(chan Result, 1)}
	arguments[slices.Index(arguments, "REMOTE")] = r.cluster.GetInstanceRemote(0, r.name)
	r.cluster.SetFaults(r.t, faults)
	go func() { paused.result <- r.TryGit(arguments...) }()
	waitUntil(r.t, "the command reaches its pause", func() bool { return len(paused.result) > 0 || shouldPause() })
	paused.instance.Pause()
	r.cluster.SetFaults(r.t, faultproxy.Faults{})
	return paused
}

func (p pausedCommand) resume() Result {
	p.instance.Resume()
	return <-p.result
}

// pausePushAfterUpload also returns the path of the upload.
func (r *maintainedRepository) pausePushAfterUpload(refspec string) (pausedCommand, string) {
	earlier := r.listFiles(keys.UploadsRoot)
	listNewUploads := func() []string {
		return slices.DeleteFunc(r.listFiles(keys.UploadsRoot), func(path string) bool { return slices.Contains(earlier, path) })
	}
	// Without the upload's reply the instance cannot commit, however late the pause is.
	faults := slowStore
	faults.HeldReplyPrefix = keys.UploadsRoot
	paused := r.pauseGit(faults, func() bool { return len(listNewUploads()) > 0 }, "push", "REMOTE", refspec)
	// A hedged copy of the upload may still be in the proxy, and would store it again after a deletion.
	waitUntil(r.t, "the stopped instance's requests end", func() bool { return r.cluster.GetStoreStats(r.t).ActiveCount == 0 })
	return paused, listNewUploads()[0]
}

// newRequestCounter returns a predicate that holds once the store has received count more requests.
func (c *Cluster) newRequestCounter(t *testing.T, count int64) func() bool {
	start := c.GetStoreStats(t)
	return func() bool { return countRequests(c.GetStoreStats(t).Subtract(start)) >= count }
}

func TestPusherStoppedForTwoMinutesKeepsItsPack(t *testing.T) {
	SkipUnlessLong(t)
	t.Parallel()
	r := createPausableRepository(t, startPausableCluster(t))
	commitID := r.CommitFile("file", "paused")
	paused, uploadPath := r.pausePushAfterUpload("HEAD:refs/heads/paused")
	for end := time.Now().Add(2 * time.Minute); time.Now().Before(end); time.Sleep(10 * time.Second) {
		r.runGC()
		r.operator.RunPacklog("gc")
	}
	require.FileExists(t, uploadPath)
	require.NotContains(t, r.ListRefs(r.remote), "refs/heads/paused")

	result := paused.resume()
	require.Zero(t, result.ExitCode, result.Stderr)
	events := r.readEvents("--ref", "paused")
	require.Len(t, events, 1)
	assert.Contains(t, uploadPath, events[0].Pack)
	assert.Equal(t, commitID, r.requireIntact().RunGit("rev-parse", "paused"))
}

func TestPusherStoppedAtEachStepSucceedsWithZeroGrace(t *testing.T) {
	t.Parallel()
	cluster := startPausableCluster(t)
	r := createPausableRepository(t, cluster)
	for requestCount := range int64(5) {
		commitID := r.CommitFile("file", fmt.Sprint(requestCount))
		paused := r.pauseGit(slowStore, cluster.newRequestCounter(t, requestCount+1), "push", "REMOTE", "HEAD:main")
		r.purge()
		result := paused.resume()
		require.Zero(t, result.ExitCode, result.Stderr)
		assert.Equal(t, commitID, r.requireIntact().RunGit("rev-parse", "main"))
	}

	r.CommitFile("file", "fenced")
	paused, uploadPath := r.pausePushAfterUpload("HEAD:main")
	r.purge()
	assert.NoFileExists(t, uploadPath)
	result := paused.resume()
	require.Zero(t, result.ExitCode, result.Stderr)
	r.requireIntact()
}

func TestUploadOfKilledPusherIsDeletedAfterGrace(t *testing.T) {
	t.Parallel()
	r := createPausableRepository(t, startPausableCluster(t, "PACKLOG_GRACE=3s", "PACKLOG_SWEEP_INTERVAL=200ms"))
	r.CommitFile("file", "killed")
	paused, uploadPath := r.pausePushAfterUpload("HEAD:refs/heads/killed")
	paused.instance.Kill()
	assert.NotZero(t, (<-paused.result).ExitCode)
	waitUntil(t, "a sweep deletes the upload", func() bool { return !slices.Contains(r.listFiles(keys.UploadsRoot), uploadPath) })
	r.requireIntact()
}

func TestStoppedPushOnBranchThatIsPruned(t *testing.T) {
	t.Parallel()
	cluster := startPausableCluster(t)
	for _, hasPack := range []bool{true, false} {
		r := createPausableRepository(t, cluster)
		r.CommitFile("file", "topic")
		r.RunGit("push", r.remote, "HEAD:refs/heads/topic")
		if hasPack {
			r.CommitFile("other", "on top of topic")
		}
		paused, _ := r.pausePushAfterUpload("HEAD:refs/heads/revived")
		r.RunGit("push", r.remote, ":topic")
		r.purge()
		result := paused.resume()
		_, exists := r.ListRefs(r.remote)["refs/heads/revived"]
		assert.Equal(t, result.ExitCode == 0, exists, result.Stderr)
		assert.True(t, exists || strings.Contains(result.Stderr, "remote rejected"), result.Stderr)
		r.requireIntact()
		r.RunGit("push", r.remote, "HEAD:refs/heads/revived")
		r.requireIntact()
	}
}

func TestStoppedCloneWhosePacksAreDeleted(t *testing.T) {
	t.Parallel()
	cluster := startPausableCluster(t, "PACKLOG_COMPACTION=false")
	r := createPausableRepository(t, cluster)
	content, random := make([]byte, 1<<20), rand.NewChaCha8([32]byte{})
	for round := range 3 {
		_, _ = random.Read(content)
		r.CommitFile(fmt.Sprint("large-", round), hex.EncodeToString(content))
		r.RunGit("push", r.remote, "HEAD:main")
		directory := t.TempDir()
		paused := r.pauseGit(slowStore, cluster.newRequestCounter(t, int64(2+2*round)), "clone", "--bare", "REMOTE", directory)
		assert.NotZero(t, r.purge().Deleted.KeyCount)
		result := paused.resume()
		require.Zero(t, result.ExitCode, result.Stderr)
		r.RunGit("--git-dir", directory, "fsck", "--full")
	}
}

func TestConcurrentCollectorsAndCompactorsDuringPushes(t *testing.T) {
	t.Parallel()
	r := createMaintainedRepository(t, GetSharedCluster(t))
	branches := r.CreateBranches("agent-", 24)
	var commands sync.WaitGroup
	for worker := range 4 {
		commands.Go(func() {
			for _, branch := range branches[worker*6:][:6] {
				result := r.TryGit("push", r.remote, branch)
				assert.Zero(t, result.ExitCode, result.Stderr)
			}
		})
	}
	for range 2 {
		commands.Go(func() {
			for range 3 {
				result := r.operator.TryPacklog("gc", r.name, "--grace=0s")
				assert.Zero(t, result.ExitCode, result.Stderr)
			}
		})
	}
	commands.Wait()
	assert.Len(t, r.requireIntact().ListRefs("."), len(r.ListRefs(".")))
	assert.True(t, slices.ContainsFunc(r.readEvents("--all"), func(event logevent.Event) bool { return event.Kind == "replace" }))
}
