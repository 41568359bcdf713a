package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// tryRecoverySteps runs the shell blocks under a heading of the manual's page on recovery.
func tryRecoverySteps(t *testing.T, operator *Workspace, heading string) Result {
	t.Helper()
	page, err := os.ReadFile("../../../docs/recovery.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		script.WriteString(strings.ReplaceAll(block[1], "packlog ", GetBinary(t)+" "))
	}
	require.NotZero(t, script.Len(), heading)
	return operator.TryRun("", "bash", "-euo", "pipefail", "-c", script.String())
}

func runRecoverySteps(t *testing.T, operator *Workspace, heading string) {
	t.Helper()
	result := tryRecoverySteps(t, operator, heading)
	require.Zero(t, result.ExitCode, result.Stdout+result.Stderr)
}

func TestRecoveryStepsRebuildALostSlot(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	name := NewRepositoryName()
	source, operator := pushInitialCommit(t, cluster.GetRemote(name)), cluster.NewWorkspace(t).WithEnv("NAME="+name)
	for index := range 2 {
		source.CommitFile("file", fmt.Sprint(index))
		source.RunGit("push", cluster.GetRemote(name), "main")
	}
	require.NoError(t, store.Delete(t.Context(), keys.GetSlotKey(reponame.Name(name), 2)))
	assert.Equal(t, exitcode.CheckFailed, tryRecoverySteps(t, operator, "Find the damage").ExitCode)
	runRecoverySteps(t, operator, "A slot is lost")
	runRecoverySteps(t, operator, "Find the damage")
	assert.Equal(t, source.ListRefs("."), CloneRepository(t, cluster.GetRemote(name), "--mirror").ListRefs("."))
}

func TestRecoveryStepsMakeAReplicaWhole(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	name, replicaURL := NewRepositoryName(), cluster.Env["PACKLOG_STORE"]+"/replica"
	source := pushInitialCommit(t, cluster.GetRemote(name))
	expectedRefs, lostID := source.ListRefs("."), source.CommitFile("file", "lost")
	source.RunGit("push", cluster.GetRemote(name), "main")
	copyKeys(t, store, "replica/", func(key string) bool {
		upload, isUpload := keys.ParseUploadKey(key)
		return (!isUpload || upload.Base == 0) && !strings.HasPrefix(key, "probe/")
	})
	operator := cluster.NewWorkspace(t).WithEnv("PACKLOG_STORE=" + replicaURL)
	requireFailure(t, operator.TryPacklog("gc"), "packlog recover")
	assert.Equal(t, exitcode.CheckFailed, operator.TryPacklog("verify", name, "--quick").ExitCode)

	runRecoverySteps(t, operator, "Use a copy of the bucket")

	assert.Contains(t, operator.ReadFile("lost.json"), lostID)
	operator.RunPacklog("gc", "--grace=0s")
	remote := FormatRemote(cluster.StartServer(t, "--store="+replicaURL).URL, cluster.Token, name)
	assert.Equal(t, expectedRefs, CloneRepository(t, remote, "--mirror").ListRefs("."))
	source.RunGit("push", remote, "main")
	runRecoverySteps(t, operator, "Find the damage")
}

func TestRecoveryStepsTakeBackADroppedPush(t *testing.T) {
	SkipUnlessInstalled(t, "rclone")
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	name, replicaURL := NewRepositoryName(), cluster.Env["PACKLOG_STORE"]+"/replica"
	source := pushInitialCommit(t, cluster.GetRemote(name))
	content := make([]byte, 20<<20) // Its copy needs several reads and a multipart upload.
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	droppedID := source.CommitFile("file", string(content))
	source.RunGit("push", cluster.GetRemote(name), "main")
	operator := newRcloneWorkspace(t, cluster).WithEnv("NAME="+name, "PACKLOG_STORE="+replicaURL, "STORE_PATH=store:"+strings.TrimPrefix(replicaURL, "s3://"))
	copyKeys(t, store, "replica/", func(key string) bool {
		slot, isSlot := keys.ParseSlotKey(key)
		return isSlot && slot == 1 || strings.HasPrefix(key, keys.UploadsRoot)
	})
	runRecoverySteps(t, operator, "Use a copy of the bucket")
	require.Contains(t, operator.ReadFile("lost.json"), droppedID)
	remote := FormatRemote(cluster.StartServer(t, "--store="+replicaURL).URL, cluster.Token, name)
	operator.RunGit("init")
	operator.RunGit("fetch", remote, "main")

	runRecoverySteps(t, operator, "Take back dropped commits")

	operator.RunGit("push", remote, droppedID+":refs/heads/main")
	assert.Equal(t, source.ListRefs("."), CloneRepository(t, remote, "--mirror").ListRefs("."))
}

// copyKeys copies the keys of store that isCopied selects to prefix.
func copyKeys(t *testing.T, store objstore.Store, prefix string, isCopied func(key string) bool) {
	t.Helper()
	for _, key := range maintenancetest.ListKeys(t, store, "") {
		if isCopied(key) {
			content, err := store.Get(t.Context(), key, objstore.Range{})
			require.NoError(t, errors.Join(err, store.Put(t.Context(), prefix+key, objstore.NewBody(content))))
		}
	}
}

func TestReadOnlyServerSendsNoWriteAndRefusesEveryTransport(t *testing.T) {
	t.Parallel()
	cluster, store := startFixtureCluster(t)
	expected, fixture := loadBucketFixture(t, "testdata/bucket-format-2b.zip", store), newSSHFixture(t)
	storeURL, err := url.Parse(cluster.Env["PACKLOG_S3_ENDPOINT"])
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		assert.Equal(t, http.MethodGet, request.Method, request.URL)
		httputil.NewSingleHostReverseProxy(storeURL).ServeHTTP(response, request)
	}))
	t.Cleanup(proxy.Close)
	fixture.files.WriteFile("authorized_keys", `repositories="*" `+fixture.generateKey("agent"))
	server := fixture.startServer(t, cluster, "--read-only", "--s3-endpoint="+proxy.URL, "--retention=30d", "--sweep-interval=1s")
	for name, refs := range expected.Refs {
		assert.Equal(t, refs, CloneRepository(t, FormatRemote(server.URL, cluster.Token, name), "--mirror").ListRefs("."), name)
	}
	for path, content := range expected.LFSObjects {
		assert.Equal(t, content, sendHTTPRequest(t, "GET", server.URL+path, cluster.Token, "").body)
		assert.Contains(t, sendHTTPRequest(t, "PUT", server.URL+path, cluster.Token, content).body, "this server is read-only")
	}
	writer := fixture.useKey(InitRepository(t), "agent")
	writer.CommitFile("file", "content")
	for _, remote := range []string{FormatRemote(server.URL, cluster.Token, "fixture/source"), formatSSHRemote(server, "fixture/source")} {
		writer.RunGit("ls-remote", remote)
		requireFailure(t, writer.TryGit("push", remote, "main:refused"), "this server is read-only")
	}
	response := sendHTTPRequest(t, "POST", server.URL+"/api/v1/repositories/fixture/source/fork", cluster.Token, `{"name": "fixture/refused"}`)
	assert.Equal(t, http.StatusForbidden, response.status)
	assert.Contains(t, response.body, "this server is read-only")
}
