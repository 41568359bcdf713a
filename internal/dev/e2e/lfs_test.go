package e2e

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

// initLFSRepository commits content as the Git LFS file model.bin.
func initLFSRepository(t *testing.T, content string, initFlags ...string) *Workspace {
	SkipUnlessInstalled(t, "git-lfs")
	workspace := InitRepository(t, initFlags...)
	workspace.RunGit("lfs", "install")
	workspace.CommitFile(".gitattributes", "*.bin filter=lfs -text\n")
	workspace.CommitFile("model.bin", content)
	return workspace
}

// requireLFSClone clones remote with the configuration of workspace, and compares model.bin.
func requireLFSClone(t *testing.T, workspace *Workspace, remote, expected string) {
	t.Helper()
	clone := workspace.WithEnv()
	clone.Directory = t.TempDir()
	clone.RunGit("clone", remote, ".")
	require.Equal(t, sha256.Sum256([]byte(expected)), sha256.Sum256([]byte(clone.ReadFile("model.bin"))))
}

func TestFirstPushWithLFSFilesChoosesTheObjectFormat(t *testing.T) {
	t.Parallel()
	remote, content := GetSharedCluster(t).GetRemote(NewRepositoryName()), generateRandomBytes(1000)
	workspace := initLFSRepository(t, content, "--object-format=sha256")
	workspace.RunGit("remote", "add", "origin", remote)
	workspace.RunGit("push", "origin", "main")
	requireLFSClone(t, workspace, remote, content)
}

func TestInstanceThatSawOnlyTheLFSUploadAdvertisesThePushedFormat(t *testing.T) {
	t.Parallel()
	cluster, name, content := GetSharedCluster(t), NewRepositoryName(), generateRandomBytes(1000)
	workspace := initLFSRepository(t, content, "--object-format=sha256")
	workspace.RunGit("remote", "add", "origin", cluster.GetInstanceRemote(0, name))
	workspace.RunGit("lfs", "push", "origin", "main")
	workspace.RunGit("push", "--no-verify", cluster.GetInstanceRemote(1, name), "main")
	requireLFSClone(t, workspace, cluster.GetInstanceRemote(0, name), content)
}

func TestLFSPushAndCloneAcrossInstances(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, content := NewRepositoryName(), generateRandomBytes(10<<20)
	workspace := initLFSRepository(t, content)
	for index := range 4 {
		workspace.CommitFile(fmt.Sprint(index, ".bin"), generateRandomBytes(index*100))
	}
	workspace.RunGit("remote", "add", "origin", cluster.GetRemote(name))
	workspace.RunGit("push", "origin", "main")

	reader := FormatRemote(cluster.URL, cluster.CreateToken(t, "--repository", name), name)
	requireLFSClone(t, workspace, reader, content)
	workspace.RunGit("remote", "set-url", "origin", reader)
	workspace.CommitFile("model.bin", "changed")
	requireFailure(t, workspace.TryGit("lfs", "push", "origin", "main"), "requires scope write")
}

func TestLFSOverSSH(t *testing.T) {
	t.Parallel()
	cluster, fixture, name := GetSharedCluster(t), newSSHFixture(t), NewRepositoryName()
	content := generateRandomBytes(100_000)
	workspace := initLFSRepository(t, content)
	fixture.files.WriteFile("authorized_keys", `repositories="*" `+fixture.generateKey("writer")+`repositories="*",scope="read" `+fixture.generateKey("reader"))
	server := fixture.startServer(t, cluster, "--public-url", cluster.URL+"/", "--ssh-lfs-signing-key", cluster.Env["PACKLOG_SIGNING_KEY"])
	workspace.RunGit("remote", "add", "origin", formatSSHRemote(server, name))

	requireFailure(t, fixture.useKey(workspace, "reader").TryGit("lfs", "push", "origin", "main"), "requires scope write")
	fixture.useKey(workspace, "writer").RunGit("push", "origin", "main")
	requireLFSClone(t, fixture.useKey(workspace, "reader"), formatSSHRemote(server, name), content)
}

func TestLFSVerifiesContentAndIsolatesRepositories(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	server := cluster.StartServer(t, "--max-lfs-object-size", "1KiB")
	name, _ := pushNewRepository(t, cluster)
	otherName, _ := pushNewRepository(t, cluster)
	objects, otherObjects := server.URL+"/"+name+".git/info/lfs/objects/", server.URL+"/"+otherName+".git/info/lfs/objects/"
	content := generateRandomBytes(1024)
	oid := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	formatBatch := func(operation, oid string, size int) string {
		return fmt.Sprintf(`{"operation":%q,"objects":[{"oid":%q,"size":%d}]}`, operation, oid, size)
	}
	admin, reader := cluster.Token, cluster.CreateToken(t, "--repository", name)

	for index, step := range []struct {
		method, url, token, body string
		status                   int
		expected                 string
	}{
		{"PUT", objects + oid, "", content, 401, "token"},
		{"PUT", objects + oid, reader, content, 403, "scope write"},
		{"PUT", objects + oid, admin, content[1:], 400, "expected " + oid},
		{"PUT", objects + oid, admin, content + "x", 413, "max-lfs-object-size"},
		{"PUT", objects + "not-an-oid", admin, content, 404, "SHA-256"},
		{"GET", objects + oid, reader, "", 404, "does not exist"},
		{"POST", objects + "batch", admin, "{", 422, "invalid batch request"},
		{"POST", objects + "batch", admin, formatBatch("delete", oid, 1), 422, "invalid operation"},
		{"POST", objects + "batch", admin, formatBatch("upload", "../x", 1), 200, `"code":422`},
		{"POST", objects + "batch", admin, formatBatch("upload", oid, 1025), 200, `"code":413`},
		{"POST", objects + "verify", admin, `{"oid":"` + oid + `","size":1024}`, 404, "did not complete"},
		{"PUT", objects + oid, admin, content, 200, ""},
		{"POST", objects + "verify", admin, `{"oid":"` + oid + `","size":1024}`, 200, ""},
		{"POST", objects + "verify", admin, `{"oid":"` + oid + `","size":1}`, 400, "has size 1024"},
		{"PUT", objects + oid, admin, content, 200, ""},
		{"GET", objects + oid, reader, "", 200, content},
		{"POST", objects + "batch", admin, formatBatch("upload", oid, 1024), 200, `"size":1024}]`},
		{"GET", otherObjects + oid, reader, "", 403, "limited to"},
		{"GET", otherObjects + oid, admin, "", 404, "does not exist"},
		{"POST", otherObjects + "batch", admin, formatBatch("download", oid, 1024), 200, `"code":404`},
		{"POST", otherObjects + "batch", admin, formatBatch("upload", oid, 1024), 200, `"href":"` + otherObjects + oid},
	} {
		response := sendHTTPRequest(t, step.method, step.url, step.token, step.body)
		assert.Equal(t, step.status, response.status, "step %d", index)
		assert.Contains(t, response.body, step.expected, "step %d", index)
	}
	for header, expectedScheme := range map[string]string{"https": "https", "HTTPS, http": "https", "http": "http"} {
		batch := sendHTTPRequest(t, "POST", objects+"batch", reader, formatBatch("download", oid, 1024), "X-Forwarded-Proto", header)
		assert.Contains(t, batch.body, `"href":"`+expectedScheme+"://", header)
	}
	resumed := sendHTTPRequest(t, "GET", objects+oid, reader, "", "Range", "bytes=1000-")
	assert.Equal(t, http.StatusPartialContent, resumed.status)
	assert.Equal(t, content[1000:], resumed.body)
}

func TestLFSFollowsARename(t *testing.T) {
	t.Parallel()
	cluster, oldName, newName := GetSharedCluster(t), NewRepositoryName(), NewRepositoryName()
	content := generateRandomBytes(100_000)
	workspace := initLFSRepository(t, content)
	operator := cluster.NewWorkspace(t)
	operator.RunPacklog("repo", "create", oldName)
	operator.RunPacklog("repo", "rename", oldName, newName)
	workspace.RunGit("remote", "add", "origin", cluster.GetRemote(oldName))
	workspace.RunGit("push", "origin", "main")
	requireLFSClone(t, workspace, cluster.GetRemote(oldName), content)

	workspace.RunGit("remote", "add", "limited", FormatRemote(cluster.URL, cluster.CreateToken(t, "--repository", oldName), oldName))
	require.NoError(t, os.RemoveAll(filepath.Join(workspace.Directory, ".git", "lfs", "objects")))
	requireFailure(t, workspace.TryGit("lfs", "fetch", "limited", "main"), "limited to the repositories")
}

func TestLFSObjectsOfAForkSurviveTheSource(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	source, fork, renamed := NewRepositoryName(), NewRepositoryName(), NewRepositoryName()
	content := generateRandomBytes(100_000)
	workspace := initLFSRepository(t, content)
	workspace.RunGit("remote", "add", "origin", cluster.GetRemote(source))
	workspace.RunGit("push", "origin", "main")
	operator := cluster.NewWorkspace(t)
	operator.RunPacklog("repo", "fork", source, fork)
	operator.RunPacklog("repo", "rename", fork, renamed)
	operator.RunPacklog("repo", "delete", source, "--yes")
	requireIncompletePurge(t, operator, source, renamed)
	operator.RunPacklog("gc", fork, "--grace", "0s", "--retention", "0s")
	requireLFSClone(t, workspace, FormatRemote(cluster.URL, cluster.CreateToken(t, "--repository", renamed), renamed), content)
}

// startHeldLFSUpload returns once the store holds back its reply to the copy of
// an object. The channel receives the result of the push.
func startHeldLFSUpload(t *testing.T, cluster *Cluster, workspace *Workspace) <-chan Result {
	workspace.RunGit("remote", "add", "origin", cluster.GetRemote("acme/app"))
	workspace.RunGit("config", "lfs.activitytimeout", "8")
	workspace.RunGit("config", "lfs.transfer.maxretries", "1")
	cluster.SetFaults(t, faultproxy.Faults{HeldReplyPrefix: "lfs/"})
	result := make(chan Result, 1)
	go func() { result <- workspace.TryGit("lfs", "push", "origin", "main") }()
	waitUntil(t, "the store has the object", func() bool {
		_, err := os.Stat(filepath.Join(cluster.StoreDirectory, devcluster.Bucket, "lfs"))
		return err == nil
	})
	return result
}

func TestLFSUploadOutlastsTheClientsActivityTimeout(t *testing.T) {
	SkipUnlessLong(t)
	t.Parallel()
	cluster, content := StartCluster(t, devcluster.Options{InstanceCount: 1}), generateRandomBytes(12<<20)
	workspace := initLFSRepository(t, content)
	result := startHeldLFSUpload(t, cluster, workspace)
	time.Sleep(18 * time.Second) // Longer than both attempts of the client.
	cluster.SetFaults(t, faultproxy.Faults{})
	push := <-result
	require.Zero(t, push.ExitCode, push.Stderr)
	workspace.RunGit("push", "--no-verify", "origin", "main")
	requireLFSClone(t, workspace, cluster.GetRemote("acme/app"), content)
}

func TestLFSUploadThatFailsAfterAKeepaliveFailsThePush(t *testing.T) {
	SkipUnlessLong(t)
	t.Parallel()
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 1})
	requireFailure(t, <-startHeldLFSUpload(t, cluster, initLFSRepository(t, generateRandomBytes(1000))), "did not complete")
}

// The name localhost is not the listener's address, so git-lfs has to supply the credential itself.
func TestLFSOverPlainHTTPWithAHostName(t *testing.T) {
	t.Parallel()
	remote := strings.Replace(GetSharedCluster(t).GetInstanceRemote(0, NewRepositoryName()), "127.0.0.1", "localhost", 1)
	workspace := initLFSRepository(t, "content")
	workspace.RunGit("remote", "add", "origin", remote)
	workspace.RunGit("push", "origin", "main")
	requireLFSClone(t, workspace, remote, "content")
}

func TestPushOfADamagedLFSObjectFails(t *testing.T) {
	t.Parallel()
	cluster, name, content := GetSharedCluster(t), NewRepositoryName(), "intact"
	workspace := initLFSRepository(t, content)
	cluster.NewWorkspace(t).RunPacklog("repo", "create", name)
	oid := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	workspace.WriteFile(filepath.Join(".git/lfs/objects", oid[:2], oid[2:4], oid), "broken")
	workspace.RunGit("remote", "add", "origin", cluster.GetRemote(name))
	workspace.RunGit("config", "lfs.transfer.maxretries", "1")
	requireFailure(t, workspace.TryGit("push", "origin", "main"), "expected "+oid)
	assert.Empty(t, workspace.RunGit("ls-remote", "origin"))
}

func TestPushAfterAChangeOfTheRemoteURLSucceedsOnlyWithItsLFSObjects(t *testing.T) {
	t.Parallel()
	cluster, deletedName, workspace := GetSharedCluster(t), NewRepositoryName(), initLFSRepository(t, "model")
	workspace.RunGit("remote", "add", "origin", cluster.GetRemote(deletedName))
	workspace.RunGit("push", "origin", "main")
	cluster.NewWorkspace(t).RunPacklog("repo", "delete", deletedName, "--yes")

	for _, name := range []string{deletedName, NewRepositoryName()} {
		workspace.RunGit("remote", "set-url", "origin", cluster.GetRemote(name))
		// git-lfs 3.7.1 uploads nothing here. Another version may.
		if result := workspace.TryGit("push", "origin", "main"); result.ExitCode != 0 {
			requireFailure(t, result, "git lfs push --all")
			workspace.RunGit("lfs", "push", "--all", "origin")
			workspace.RunGit("push", "origin", "main")
		}
		requireLFSClone(t, workspace, cluster.GetRemote(name), "model")
	}
}
