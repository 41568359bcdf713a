package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
)

// startTenantServer returns a client of one instance, on which a setting applies at once.
func startTenantServer(t *testing.T, flags ...string) (*Cluster, *apiClient, func(name string) (remote string)) {
	cluster, _ := startFixtureCluster(t)
	server, client := cluster.StartServer(t, flags...), newAPIClient(t, cluster)
	client.baseURL = server.URL + "/api/v1"
	return cluster, client, func(name string) string { return FormatRemote(server.URL, cluster.Token, name) }
}

func TestNamespaceSettingsRefuseEveryKindOfWrite(t *testing.T) {
	t.Parallel()
	_, client, getRemote := startTenantServer(t)
	agent := pushInitialCommit(t, getRemote("acme/app"))
	base := agent.RunGit("rev-parse", "HEAD")
	client.commitFile("acme/app", "main", base, "first", "content")
	topic := agent.CommitFile("second", "content")
	agent.RunGit("push", getRemote("acme/app"), "HEAD:refs/heads/topic", "HEAD:refs/heads/obsolete", base+":refs/heads/queued")
	client.call(http.StatusOK, "PATCH /acme/app", jsonObject{"ref_rules": []jsonObject{{"pattern": "queued", "merge_queue": true, "required_checks": []string{"ci"}}}})
	agent.CommitFile("third", "content")
	merge := jsonObject{"ref": "main", "sources": []jsonObject{{"revision": "topic"}}}
	keyedRefs := `{"updates": [{"ref": "keyed", "old": "", "new": "` + topic + `"}]}`
	require.Equal(t, http.StatusOK, client.sendRequest("POST /acme/app/refs", keyedRefs, "Idempotency-Key", "first").status)
	usage := client.get("/namespaces/acme/usage")
	assert.Equal(t, jsonObject{"bytes": client.get("/acme/app")["size"], "repositories": 1.0}, usage)

	for _, test := range []struct {
		settings jsonObject
		message  string
	}{
		{jsonObject{"read_only": true}, "namespace acme is read-only"},
		{jsonObject{"max_bytes": usage["bytes"]}, "namespace acme would exceed its quota"},
	} {
		client.call(http.StatusOK, "PUT /namespaces/Acme", test.settings)
		requireFailure(t, agent.TryGit("push", getRemote("acme/app"), "HEAD:topic"), test.message)
		requireFailure(t, agent.TryGit("push", getRemote("acme/new"), "HEAD:refs/heads/main"), test.message)
		for request, body := range map[string]jsonObject{
			"POST ":                  {"name": "acme/new"},
			"POST /acme/app/fork":    {"name": "acme/fork"},
			"POST /acme/app/commits": {"ref": "topic", "old": topic, "message": "Write", "changes": []jsonObject{{"path": "new", "content": "new"}}},
			"POST /acme/app/refs":    {"updates": []jsonObject{{"ref": "new", "old": "", "new": topic}}},
			"POST /acme/app/merges":  merge,
			"POST /acme/app/queue":   {"ref": "queued", "source": jsonObject{"revision": "topic"}},
		} {
			refusal := client.call(http.StatusForbidden, request, body)
			assert.Equal(t, "restricted", refusal["code"], request)
			assert.Contains(t, refusal["message"], test.message, request)
		}
		const oid = "2d711642b726b04401627ca9fbac32f5c8530fb1903cc4db02258717921a4881" // The SHA-256 of "x".
		lfsURL := getRemote("acme/app") + "/info/lfs/objects/"
		assert.Contains(t, sendHTTPRequest(t, http.MethodPost, lfsURL+"batch", client.token, `{"operation": "upload", "objects": [{"oid": "`+oid+`", "size": 1}]}`).body, test.message)
		assert.Equal(t, http.StatusForbidden, sendHTTPRequest(t, http.MethodPut, lfsURL+oid, client.token, "x").status)
		assert.Equal(t, http.StatusOK, client.sendRequest("POST /acme/app/refs", keyedRefs, "Idempotency-Key", "first").status, "a copy of an accepted write")
		client.call(http.StatusOK, "POST /acme/app/merges", jsonObject{"ref": "main", "sources": merge["sources"], "dry_run": true})
		CloneRepository(t, getRemote("acme/app"))
		assert.Equal(t, test.settings["read_only"] == nil, agent.TryGit("push", getRemote("acme/app"), ":obsolete").ExitCode == 0)
	}
	assert.Equal(t, usage, client.get("/namespaces/acme/usage"))
	for _, isReadOnly := range []string{"true", "false", "true"} { // The third request is a delayed copy of the first.
		require.Equal(t, http.StatusOK, client.sendRequest("PUT /namespaces/acme", `{"read_only": `+isReadOnly+`}`, "Idempotency-Key", isReadOnly).status)
	}
	client.call(http.StatusOK, "POST /acme/app/merges", merge)
}

func TestTenantReadsButCannotChangeItsSettings(t *testing.T) {
	t.Parallel()
	messages := make(chan func(secret string) error, 16)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		messages <- func(secret string) error {
			verifier, _ := standardwebhooks.NewWebhook(secret)
			return verifier.Verify(body, request.Header)
		}
	}))
	t.Cleanup(receiver.Close)
	denied := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("a host that is not allowed got a request") }))
	t.Cleanup(denied.Close)
	cluster, client, getRemote := startTenantServer(t, "--allowed-remote-host", receiver.Listener.Addr().String())
	cluster.NewWorkspace(t).RunPacklog("namespace", "set", "globex", "--webhook-url", denied.URL)
	for _, body := range []jsonObject{{"webhook_url": denied.URL}, {"webhook_url": "hook"}, {"max_bytes": -1}, {"quota": 1}, {"name": "globex"}, {"webhook_url": receiver.URL, "webhook_secret": "short"}} {
		client.requireError(http.StatusBadRequest, "invalid", "PUT /namespaces/acme", body)
	}
	assert.Equal(t, jsonObject{"name": "acme", "read_only": false, "max_bytes": 0.0, "webhook_url": ""}, client.get("/namespaces/acme"))
	settings := client.call(http.StatusOK, "PUT /namespaces/acme", jsonObject{"webhook_url": receiver.URL, "max_bytes": 1 << 30})
	assert.Equal(t, settings, client.call(http.StatusOK, "PUT /namespaces/acme", settings))
	assert.Equal(t, http.StatusBadRequest, client.sendRequest("PUT /namespaces/acme", "").status)
	assert.Contains(t, client.call(http.StatusBadRequest, "PUT /namespaces/acme", jsonObject{"max_bytes": "1GB"})["message"], "expected an integer")

	administrator := client.withToken(cluster.CreateToken(t, "--repository", "acme/*", "--scope", "admin"))
	assert.Equal(t, settings, administrator.get("/namespaces/acme"))
	administrator.requireError(http.StatusForbidden, "forbidden", "PUT /namespaces/acme", jsonObject{})
	administrator.requireError(http.StatusForbidden, "forbidden", "GET /namespaces/globex", nil)
	assert.NotContains(t, client.withToken(cluster.CreateToken(t, "--repository", "acme/*", "--scope", "write")).get("/namespaces/acme"), "webhook_secret")
	client.withToken(cluster.CreateToken(t, "--repository", "acme/app")).requireError(http.StatusForbidden, "forbidden", "GET /namespaces/acme/usage", nil)

	pushInitialCommit(t, getRemote("globex/app"))
	pushInitialCommit(t, getRemote("acme/app"))
	select {
	case verifyMessage := <-messages:
		assert.NoError(t, verifyMessage(settings["webhook_secret"].(string)))
	case <-time.After(commandTimeout):
		t.Fatal("the tenant's receiver got no message")
	}
}

func TestNamespaceSettingsSurviveARestoreAndEndWithAPurge(t *testing.T) {
	t.Parallel()
	cluster, _ := startFixtureCluster(t)
	// The variables configure a server, and must not become the settings of a namespace.
	operator := cluster.NewWorkspace(t).WithEnv("PACKLOG_READ_ONLY=true", "PACKLOG_WEBHOOK_URL=https://fleet.invalid")
	runNamespace := func(arguments ...string) (result jsonObject) {
		require.NoError(t, json.Unmarshal([]byte(operator.RunPacklog(slices.Concat([]string{"namespace"}, arguments, []string{"--json"})...)), &result))
		return result
	}
	pushInitialCommit(t, cluster.GetRemote("acme/app"))
	assert.Equal(t, jsonObject{"name": "acme", "read_only": false, "max_bytes": 1024.0, "webhook_url": ""}, runNamespace("set", "acme", "--max-bytes", "1KiB"))
	settings, usage := runNamespace("set", "acme", "--read-only", "--webhook-url", "https://acme.invalid"), runNamespace("usage", "acme")
	assert.EqualValues(t, 1024, settings["max_bytes"])

	backupCluster, _ := startFixtureCluster(t)
	endpoint := backupCluster.Env["PACKLOG_S3_ENDPOINT"]
	backupStore, restoredStore := "s3://"+devcluster.Bucket+"/backup", "s3://"+devcluster.Bucket+"/restored"
	operator.RunPacklog("backup", "create", "--backup-store", backupStore, "--backup-s3-endpoint", endpoint)
	operator.RunPacklog("backup", "restore", "--backup-store", backupStore, "--backup-s3-endpoint", endpoint, "--store", restoredStore, "--s3-endpoint", endpoint,
		"--source-s3-endpoint", cluster.Env["PACKLOG_S3_ENDPOINT"])
	assert.Equal(t, settings, runNamespace("show", "acme", "--store", restoredStore, "--s3-endpoint", endpoint))
	assert.Equal(t, usage, runNamespace("usage", "acme", "--store", restoredStore, "--s3-endpoint", endpoint))

	runNamespace("purge", "acme", "--yes", "--no-wait")
	assert.Equal(t, jsonObject{"name": "acme", "read_only": false, "max_bytes": 0.0, "webhook_url": ""}, runNamespace("show", "acme"))
	assert.Equal(t, jsonObject{"bytes": 0.0, "repositories": 0.0}, runNamespace("usage", "acme"))
}

func TestOpenQueueEntryGetsItsCheckAndLandsInAFullNamespace(t *testing.T) {
	t.Parallel()
	_, client, getRemote := startTenantServer(t)
	base := pushInitialCommit(t, getRemote("acme/app")).RunGit("rev-parse", "HEAD")
	client.call(http.StatusOK, "PATCH /acme/app", jsonObject{"ref_rules": []jsonObject{{"pattern": "main", "merge_queue": true, "required_checks": []string{"ci"}}}})
	client.call(http.StatusOK, "POST /acme/app/refs", jsonObject{"updates": []jsonObject{{"ref": "topic", "old": "", "new": base}}})
	client.commitFile("acme/app", "topic", base, "new", "content")
	entryPath := "/acme/app/queue/" + client.call(http.StatusAccepted, "POST /acme/app/queue", jsonObject{"ref": "main", "source": jsonObject{"revision": "topic"}})["id"].(string)
	waitUntil(t, "the entry has a candidate", func() bool { return client.get(entryPath)["state"] == "testing" })
	check := jsonObject{"commit": client.get(entryPath)["candidate"], "name": "ci", "state": "success"}

	client.call(http.StatusOK, "PUT /namespaces/acme", jsonObject{"read_only": true})
	client.requireError(http.StatusForbidden, "restricted", "POST /acme/app/checks", check)
	client.call(http.StatusOK, "PUT /namespaces/acme", jsonObject{"max_bytes": 1})
	client.call(http.StatusCreated, "POST /acme/app/checks", check)
	waitUntil(t, "the entry lands", func() bool { return client.get(entryPath)["state"] == "merged" })
}

func TestMergeFromAForkCopiesNoLFSObjectAboveTheQuota(t *testing.T) {
	t.Parallel()
	cluster, client, getRemote := startTenantServer(t)
	agent, content := pushInitialCommit(t, getRemote("acme/app")), generateRandomBytes(100_000)
	client.call(http.StatusCreated, "POST /acme/app/fork", jsonObject{"name": "globex/fork"})
	oid := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	require.Equal(t, http.StatusOK, sendHTTPRequest(t, http.MethodPut, getRemote("globex/fork")+"/info/lfs/objects/"+oid, client.token, content).status)
	agent.CommitFile("large", fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oid, len(content)))
	agent.RunGit("push", getRemote("globex/fork"), "main")
	client.call(http.StatusOK, "PUT /namespaces/acme", jsonObject{"max_bytes": len(content) / 2})
	client.requireError(http.StatusForbidden, "restricted", "POST /acme/app/merges", jsonObject{"ref": "main", "sources": []jsonObject{{"revision": "globex/fork:main"}}})
	assert.NoDirExists(t, filepath.Join(cluster.StoreDirectory, devcluster.Bucket, "lfs", "acme"))
}
