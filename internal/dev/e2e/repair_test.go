package e2e

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
