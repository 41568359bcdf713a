package e2e

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// maintainedRepository is a repository with one commit on main, and a clone of it.
type maintainedRepository struct {
	*Workspace
	t        *testing.T
	cluster  *Cluster
	name     string
	remote   string
	operator *Workspace
}

func createMaintainedRepository(t *testing.T, cluster *Cluster, initArguments ...string) *maintainedRepository {
	name := NewRepositoryName()
	r := &maintainedRepository{
		Workspace: InitRepository(t, initArguments...), t: t, cluster: cluster, name: name, remote: cluster.GetRemote(name), operator: cluster.NewWorkspace(t),
	}
	r.CommitFile("README", "base")
	r.RunGit("push", r.remote, "HEAD:refs/heads/main")
	return r
}

func (r *maintainedRepository) runGC(arguments ...string) maintenance.Report {
	var summary struct{ Repositories []maintenance.Report }
	require.NoError(r.t, json.Unmarshal([]byte(r.operator.RunPacklog(append([]string{"gc", r.name, "--json"}, arguments...)...)), &summary))
	require.Len(r.t, summary.Repositories, 1)
	return summary.Repositories[0]
}

func (r *maintainedRepository) purge() maintenance.Report {
	return r.runGC("--grace", "0s", "--retention", "0s")
}

// listFiles returns the paths of the repository's keys under root in the embedded store.
func (r *maintainedRepository) listFiles(root string) []string {
	var paths []string
	_ = filepath.WalkDir(r.cluster.StoreDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(path, "/"+root) && strings.Contains(path+"/", "/"+r.name+"/") {
			paths = append(paths, path)
		}
		return nil // The store removes directories as they become empty.
	})
	return paths
}

func (r *maintainedRepository) requireIntact() *Workspace {
	r.operator.RunPacklog("verify", r.name)
	return CloneRepository(r.t, r.remote, "--mirror")
}

func (r *maintainedRepository) readEvents(arguments ...string) []logevent.Event {
	var events []logevent.Event
	for line := range strings.Lines(r.operator.RunPacklog(append([]string{"log", r.name, "--json"}, arguments...)...)) {
		var event logevent.Event
		require.NoError(r.t, json.Unmarshal([]byte(line), &event))
		events = append(events, event)
	}
	return events
}

func TestGCPurgesSecretFromBucket(t *testing.T) {
	t.Parallel()
	r := createMaintainedRepository(t, GetSharedCluster(t))
	r.CommitFile("password", "hunter2")
	secretID := r.RunGit("rev-parse", "HEAD:password")
	r.RunGit("push", r.remote, "HEAD:main")
	r.RunGit("push", "--force", r.remote, "HEAD~:main")

	assert.Zero(t, r.runGC().PrunedObjectCount, "the default retention keeps the old value")
	files := r.listFiles("")
	assert.Contains(t, r.operator.RunPacklog("gc", r.name, "--grace=0s", "--retention=0s", "--dry-run"), "3 git objects pruned")
	assert.Equal(t, files, r.listFiles(""))

	assert.Equal(t, 3, r.purge().PrunedObjectCount)
	assert.Empty(t, append(r.listFiles(keys.UploadsRoot), r.listFiles(keys.DueRoot)...))
	packs := r.listFiles(keys.PacksRoot)
	require.Len(t, packs, 1)
	stored, err := os.ReadFile(packs[0])
	require.NoError(t, err)
	recovered := InitRepository(t)
	recovered.Run(string(stored), "git", "unpack-objects")
	recovered.RunGit("cat-file", "-e", r.RunGit("rev-parse", "HEAD~:README"))
	assert.NotZero(t, recovered.TryGit("cat-file", "-e", secretID).ExitCode)
	r.requireIntact()
}

func TestPurgeOfOneObjectLeavesOtherRefsRestorable(t *testing.T) {
	t.Parallel()
	r := createMaintainedRepository(t, GetSharedCluster(t))
	r.CommitFile("work", "unrelated")
	r.RunGit("tag", "--message=kept", "kept")
	r.CommitFile("password", "hunter2")
	secretID := r.RunGit("rev-parse", "HEAD:password")
	r.RunGit("tag", "--message=leak", "leak", "HEAD^{tree}")
	r.RunGit("push", r.remote, "HEAD:refs/heads/leaked", "HEAD~:refs/heads/work", "kept", "leak")
	r.RunGit("push", r.remote, ":leaked", ":work", ":kept")
	arguments := []string{"purge", r.name, "--no-wait", "--object=" + secretID}
	assert.Equal(t, 4, r.operator.TryPacklog(arguments...).ExitCode, "a tag still reaches the secret")
	for _, flag := range []string{"--quiet", "--object=", "--all-unreachable=false"} {
		assert.Equal(t, 2, r.operator.TryPacklog("purge", r.name, flag).ExitCode, flag)
	}
	r.RunGit("push", r.remote, ":leak")

	output := r.operator.RunPacklog(arguments...)

	assert.Contains(t, output, "4 git objects pruned")
	assert.Contains(t, output, "Not final")
	recovered := InitRepository(t)
	for _, path := range append(r.listFiles(keys.UploadsRoot), r.listFiles(keys.PacksRoot)...) {
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		recovered.Run(string(stored), "git", "unpack-objects")
	}
	assert.NotZero(t, recovered.TryGit("cat-file", "-e", secretID).ExitCode)
	assert.NotZero(t, r.operator.TryPacklog("repo", "restore", r.name, "--slot=2", "--ref=leaked").ExitCode)
	r.operator.RunPacklog("repo", "restore", r.name, "--slot=2", "--ref=work")
	r.operator.RunPacklog("repo", "restore", r.name, "--slot=2", "--ref=refs/tags/kept")
	assert.Equal(t, "unrelated", r.requireIntact().RunGit("show", "kept:work"))
}

func TestPruningKeepsWhatOnlyTagsReach(t *testing.T) {
	t.Parallel()
	r := createMaintainedRepository(t, GetSharedCluster(t), "--object-format=sha256")
	r.CommitFile("file", "tagged")
	r.RunGit("tag", "--message=inner", "inner")
	r.RunGit("tag", "--message=outer", "outer", "inner")
	r.CommitFile("other", "only its blob is tagged")
	r.RunGit("tag", "--message=blob", "blob", "HEAD:other")
	r.RunGit("push", r.remote, "HEAD:refs/heads/topic", "outer", "blob")
	r.RunGit("push", r.remote, ":topic")
	assert.Equal(t, 2, r.purge().PrunedObjectCount)
	assert.Equal(t, "tagged", r.requireIntact().RunGit("show", "outer:file"))
}

func TestForkSurvivesPurgeOfDeletedSource(t *testing.T) {
	t.Parallel()
	source := createMaintainedRepository(t, GetSharedCluster(t))
	fork := *source
	fork.name = NewRepositoryName()
	fork.remote = fork.cluster.GetRemote(fork.name)
	source.operator.RunPacklog("repo", "fork", source.name, fork.name)
	source.purge()
	source.operator.RunPacklog("repo", "delete", source.name, "--yes")
	requireIncompletePurge(t, source.operator, source.name, fork.name)
	assert.Equal(t, 1, source.runGC().Pinned.KeyCount)
	assert.Equal(t, "base", fork.requireIntact().RunGit("show", "main:README"))

	fork.operator.RunPacklog("repo", "delete", fork.name, "--yes")
	fork.purge()
	assert.Empty(t, append(source.listFiles(keys.UploadsRoot), source.listFiles(keys.PacksRoot)...))
}

func TestServerMergesSmallPacks(t *testing.T) {
	t.Parallel()
	r := createMaintainedRepository(t, GetSharedCluster(t))
	for _, branch := range r.CreateBranches("agent-", 7) {
		r.RunGit("push", r.remote, branch)
	}
	waitUntil(t, "eight packs are merged", func() bool {
		return strings.Contains(r.operator.TryPacklog("verify", r.name).Stdout, " 1 packs")
	})
}

func TestSweepsSettleQuietRepository(t *testing.T) {
	t.Parallel()
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 2, Env: []string{"PACKLOG_GRACE=1s", "PACKLOG_SWEEP_INTERVAL=200ms"}})
	r := createMaintainedRepository(t, cluster)
	for index := range 10 {
		r.CommitFile("file", fmt.Sprint(index))
		r.RunGit("push", r.remote, "HEAD:main")
	}
	waitUntil(t, "the repository is settled", func() bool {
		return len(r.listFiles(keys.UploadsRoot)) == 0 && len(r.listFiles(keys.PacksRoot)) == 1
	})
	assert.Equal(t, r.RunGit("rev-parse", "HEAD"), r.requireIntact().RunGit("rev-parse", "main"))
}

func TestVerifyReportsDamage(t *testing.T) {
	t.Parallel()
	r := createMaintainedRepository(t, GetSharedCluster(t))
	assert.Contains(t, r.operator.RunPacklog("verify", strings.ToUpper(r.name)+".git"), "ok")
	require.NoError(t, os.Remove(r.listFiles(keys.UploadsRoot)[0]))

	result := r.operator.TryPacklog("verify", r.name, "--json")
	assert.Equal(t, 5, result.ExitCode)
	var report verify.Report
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &report))
	require.Len(t, report.Problems, 1)
	assert.Equal(t, "pack", report.Problems[0].Kind)
}

func TestRepairRebuildsALostSlot(t *testing.T) {
	t.Parallel()
	r := createMaintainedRepository(t, GetSharedCluster(t))
	for _, content := range []string{"lost", "later"} {
		r.CommitFile("file", content)
		r.RunGit("push", r.remote, "HEAD:main")
	}
	assert.Contains(t, r.operator.RunPacklog("repair", r.name), "no gap")
	paths := r.listFiles(keys.LogRoot)
	key := keys.GetSlotKey(reponame.Name(r.name), 2)
	require.NoError(t, os.Remove(paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, key) })]))

	assert.Contains(t, r.operator.RunPacklog("repair", r.name, "--dry-run"), "would rebuild slots [2]")
	assert.Contains(t, r.operator.TryPacklog("log", r.name).Stderr, "packlog repair")
	assert.Contains(t, r.operator.RunPacklog("repair", r.name, "--json"), r.RunGit("rev-parse", "HEAD~"))
	r.remote = FormatRemote(r.cluster.StartServer(t).URL, r.cluster.Token, r.name)
	assert.Equal(t, r.RunGit("rev-parse", "HEAD"), r.requireIntact().RunGit("rev-parse", "main"))
}

func TestLogShowsRefChanges(t *testing.T) {
	t.Parallel()
	r := createMaintainedRepository(t, GetSharedCluster(t))
	first, second := r.RunGit("rev-parse", "HEAD"), r.CommitFile("file", "second")
	r.RunGit("push", "--push-option=task=42", r.remote, "HEAD:main", "HEAD:refs/heads/topic")
	r.purge()

	events := r.readEvents("--ref", "main")
	require.Len(t, events, 2)
	assert.Equal(t, []logevent.RefUpdate{{Ref: "refs/heads/main", Old: first, New: second}}, events[1].Updates)
	assert.Equal(t, []string{"task=42"}, events[1].PushOptions)
	assert.NotEmpty(t, events[1].Actor)
	assert.Len(t, r.readEvents("--from-slot", "2"), 1)
	assert.Len(t, r.readEvents("--all"), 4)
	assert.Contains(t, r.operator.RunPacklog("log", r.name), "refs/heads/topic  created at "+second[:12])
}

func TestMaintenanceCommandsRefuseBadInput(t *testing.T) {
	t.Parallel()
	operator := GetSharedCluster(t).NewWorkspace(t)
	for _, command := range []string{"gc", "verify", "repair", "log"} {
		assert.Equal(t, 2, operator.TryPacklog(command, "../escape").ExitCode, command)
		assert.Equal(t, 3, operator.TryPacklog(command, NewRepositoryName()).ExitCode, command)
	}
	assert.Equal(t, 2, operator.TryPacklog("gc", "", "--dry-run").ExitCode, "an empty variable must not select every repository")
	assert.Equal(t, 2, operator.TryPacklog("gc", "--grace=-1s").ExitCode)
	result := operator.TryPacklog("serve", "--retention", "59m")
	assert.Equal(t, 2, result.ExitCode)
	assert.Contains(t, result.Stderr, "--retention must be at least 1h")
}

// requireIncompletePurge requires the purge of name to fail, and to print the command that purges holder.
func requireIncompletePurge(t *testing.T, operator *Workspace, name, holder string) {
	t.Helper()
	result := operator.TryPacklog("gc", name, "--grace", "0s", "--retention", "0s")
	require.Equal(t, exitcode.Conflict, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stdout, "packlog purge "+holder+" --no-wait --objects-of "+name)
}
