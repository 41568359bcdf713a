package e2e

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestRepairFindsTheAcknowledgedPushAndOmitsItOnlyWithForce(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	r := createPausableRepository(t, cluster)
	abandonedID := r.CommitFile("file", "abandoned")
	paused, uploadPath := r.pausePushAfterUpload("HEAD:main")
	paused.instance.Kill()
	<-paused.result
	// The upload appears late, so that no later slot holds a verdict on it.
	uploadKey := uploadPath[strings.LastIndex(uploadPath, keys.UploadsRoot):]
	upload, err := store.Get(t.Context(), uploadKey, objstore.Range{})
	require.NoError(t, errors.Join(err, store.Delete(t.Context(), uploadKey)))
	acknowledgedID := r.CommitFile("file", "acknowledged")
	r.RunGit("push", r.remote, "HEAD:main")
	r.RunGit("push", r.remote, "HEAD~2:refs/heads/later")
	require.NoError(t, store.Put(t.Context(), uploadKey, objstore.NewBody(upload)))
	require.NoError(t, store.Delete(t.Context(), keys.GetSlotKey(reponame.Name(r.name), 2)))

	var report struct {
		Events         []logevent.Event
		AmbiguousSlots []uint64 `json:"ambiguous_slots"`
	}
	require.NoError(t, json.Unmarshal([]byte(r.operator.RunPacklog("repair", r.name, "--dry-run", "--json")), &report))
	require.Equal(t, acknowledgedID, report.Events[0].Updates[0].New)
	require.NoError(t, store.Delete(t.Context(), report.Events[0].Pack))

	refusal := r.operator.TryPacklog("repair", r.name)
	requireFailure(t, refusal, "--force")
	assert.Equal(t, exitcode.CheckFailed, refusal.ExitCode)
	assert.Contains(t, r.operator.RunPacklog("repair", r.name, "--force", "--dry-run"), "would rebuild slots [2]")
	requireFailure(t, r.operator.TryPacklog("log", r.name), "packlog repair")

	require.NoError(t, json.Unmarshal([]byte(r.operator.RunPacklog("repair", r.name, "--force", "--json")), &report))
	require.Equal(t, []uint64{2}, report.AmbiguousSlots)
	r.remote = FormatRemote(cluster.StartServer(t).URL, cluster.Token, r.name)
	assert.Equal(t, abandonedID, r.requireIntact().RunGit("rev-parse", "main"))
}

func TestRepairOfTheEmptyNewestSlotIsNotReportedAsProven(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	name, operator := NewRepositoryName(), cluster.NewWorkspace(t)
	pushInitialCommit(t, cluster.GetRemote(name))
	// The instance stores this checkpoint after its answer. If that followed the deletion, it would prove the slot.
	require.Eventually(t, func() bool {
		_, err := store.Get(t.Context(), keys.GetLatestKey(reponame.Name(name)), objstore.Range{})
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, store.Put(t.Context(), keys.GetSlotKey(reponame.Name(name), 1), objstore.NewBody(nil)))
	require.NoError(t, store.Delete(t.Context(), append(maintenancetest.ListKeys(t, store, keys.GetCheckpointsPrefix(reponame.Name(name))), keys.GetLatestKey(reponame.Name(name)))...))
	assert.Equal(t, exitcode.Usage, operator.TryPacklog("repair", name, "--prefer", "1234567", "--force").ExitCode)
	result := operator.TryPacklog("repair", name)
	requireFailure(t, result, "slots [1] may lack a push")
	assert.Equal(t, exitcode.CheckFailed, result.ExitCode)
	operator.RunPacklog("verify", name)
}

func TestRepairReportsALostLivePack(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	name, operator := NewRepositoryName(), cluster.NewWorkspace(t)
	pushInitialCommit(t, cluster.GetRemote(name))
	assert.Contains(t, operator.RunPacklog("repair", name), "no gap")
	require.NoError(t, store.Delete(t.Context(), maintenancetest.ListKeys(t, store, keys.UploadsRoot)...))
	result := operator.TryPacklog("repair", name)
	requireFailure(t, result, "is still damaged: pack "+keys.UploadsRoot)
	assert.Equal(t, exitcode.CheckFailed, result.ExitCode)
}

func TestRepairDiscardsOneOfTwoHistoriesOnlyOnRequest(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	name, operator := NewRepositoryName(), cluster.NewWorkspace(t)
	repository, base := reponame.Name(name), maintenancetest.NewCommit("base")
	pushCommit := func(parent maintenancetest.Commit, message string) maintenancetest.Commit {
		instance, commit := maintenancetest.StartInstance(t, store), maintenancetest.NewCommit(message, parent)
		defer instance.Stop()
		instance.Push(repository, "main", parent, commit)
		return commit
	}
	maintenancetest.StartInstance(t, store).Push(repository, "main", maintenancetest.Commit{}, base)
	detached := pushCommit(pushCommit(base, "lost"), "detached")
	detachedFrame, err := store.Get(t.Context(), keys.GetSlotKey(repository, 3), objstore.Range{})
	require.NoError(t, errors.Join(err, store.Delete(t.Context(), keys.GetSlotKey(repository, 2), keys.GetSlotKey(repository, 3))))
	require.NoError(t, store.Delete(t.Context(), append(maintenancetest.ListKeys(t, store, keys.DerivedRoot), keys.GetLatestKey(repository))...))
	kept := pushCommit(base, "kept")
	require.NoError(t, store.Create(t.Context(), keys.GetSlotKey(repository, 3), detachedFrame))

	refusal := operator.TryPacklog("repair", name, "--force")
	requireFailure(t, refusal, "Pass --discard")
	assert.Equal(t, exitcode.CheckFailed, refusal.ExitCode)
	storedKeys := maintenancetest.ListKeys(t, store, keys.LogRoot)
	assert.Contains(t, operator.RunPacklog("repair", name, "--discard", "--dry-run"), "discarded: ")
	assert.Equal(t, storedKeys, maintenancetest.ListKeys(t, store, keys.LogRoot))

	var report struct{ Discarded []logevent.Event }
	require.NoError(t, json.Unmarshal([]byte(operator.RunPacklog("repair", name, "--discard", "--json")), &report))
	require.Len(t, report.Discarded, 2)
	assert.Equal(t, detached.ID.String(), report.Discarded[1].Updates[0].New)
	assert.NotContains(t, operator.RunPacklog("log", name, "--json"), detached.ID.String())
	events := sendHTTPRequest(t, "GET", cluster.URL+"/api/v1/repositories/"+name+"/events", cluster.Token, "").body
	assert.Contains(t, events, `"reset"`)
	assert.NotContains(t, events, detached.ID.String())
	requireRepairedLogIsUsable(t, cluster, name, map[string]string{"refs/heads/main": kept.ID.String()})
}

// requireRepairedLogIsUsable runs the commands that read the history of name, which must not change its refs.
func requireRepairedLogIsUsable(t *testing.T, cluster *Cluster, name string, expectedRefs map[string]string) {
	operator := cluster.NewWorkspace(t).WithEnv(startBackupStore(t)...)
	for _, arguments := range [][]string{
		{"repair", name},
		{"repo", "fork", name, name + "-fork"},
		{"repo", "restore", name, "--ref=main", "--slot=1"},
		{"repo", "restore", name, "--ref=main", "--slot=3"},
		{"repo", "delete", "--yes", name},
		{"repo", "restore", name},
		{"backup", "create"},
		{"backup", "verify"},
		{"backup", "restore", name, "--as", name + "-restored"},
		{"recover"},
		{"gc", name, "--grace=0s", "--retention=0s"},
	} {
		operator.RunPacklog(arguments...)
	}
	for _, suffix := range []string{"", "-fork", "-restored"} {
		operator.RunPacklog("verify", name+suffix)
		assert.Subset(t, CloneRepository(t, cluster.GetRemote(name+suffix), "--mirror").ListRefs("."), expectedRefs)
	}
}
