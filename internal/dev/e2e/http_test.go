package e2e

import (
	"bytes"
	"compress/gzip"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pktline"
)

const fetchAdvertisementPath = "/info/refs?service=git-upload-pack"

func TestSpellingsOfARepositoryURL(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, workspace := pushNewRepository(t, cluster)
	base := strings.TrimSuffix(cluster.GetRemote(name), name+".git")
	for _, path := range []string{name, name + "/", name + ".git/", strings.ToUpper(name + ".git"), "/" + name} {
		assert.Equal(t, workspace.ListRefs("."), workspace.ListRefs(base+path), path)
	}
	requireFailure(t, workspace.TryGit("ls-remote", base+name+"-absent"), "does not exist")
	requireFailure(t, workspace.TryGit("push", base+"no-namespace.git", "main"), "/NAMESPACE/NAME.git")
	requireFailure(t, workspace.TryGit("push", base+"e2e/a+b.git", "main"), "invalid repository name")
}

func TestMalformedHTTPRequests(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, _ := pushNewRepository(t, cluster)
	url := cluster.URL + "/" + name + ".git"
	const fetchType = "application/x-git-upload-pack-request"
	for _, test := range []struct {
		method, path, contentType, encoding string
		status                              int
	}{
		{"GET", "/info/refs", "", "", http.StatusForbidden},
		{"GET", "/HEAD", "", "", http.StatusNotFound},
		{"GET", "/git-upload-pack", "", "", http.StatusMethodNotAllowed},
		{"POST", "/git-receive-pack", "text/plain", "", http.StatusUnsupportedMediaType},
		{"POST", "/git-upload-pack", fetchType, "br", http.StatusUnsupportedMediaType},
		{"POST", "/git-upload-pack", fetchType, "gzip", http.StatusBadRequest},
	} {
		response := sendHTTPRequest(t, test.method, url+test.path, cluster.Token, "0000", "Content-Type", test.contentType, "Content-Encoding", test.encoding)
		assert.Equal(t, test.status, response.status, "%+v: %s", test, response.body)
	}
}

func TestNegotiationLimitAppliesToTheDecompressedBody(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	name, workspace := pushNewRepository(t, cluster)
	server := cluster.StartServer(t, "--max-negotiation-size", "64KiB")
	want := pktline.AppendLine(nil, "want ", workspace.RunGit("rev-parse", "HEAD"))
	var body bytes.Buffer
	compressor := gzip.NewWriter(&body)
	_, err := compressor.Write(bytes.Repeat(want, 100_000))
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	require.Less(t, body.Len(), 64<<10)

	response := sendHTTPRequest(t, "POST", server.URL+"/"+name+"/git-upload-pack", cluster.Token, body.String(),
		"Content-Type", "application/x-git-upload-pack-request", "Content-Encoding", "gzip")
	assert.Contains(t, response.body, "65536")
}

func startTLSServer(t *testing.T, cluster *Cluster) (server *Server, certificatePath string) {
	// httptest supplies a self-signed certificate for 127.0.0.1.
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	key, err := x509.MarshalPKCS8PrivateKey(certificateSource.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	files := NewWorkspace(t)
	files.WriteFile("key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	files.WriteFile("certificate", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateSource.Certificate().Raw})))
	certificatePath = filepath.Join(files.Directory, "certificate")
	return cluster.StartServer(t, "--tls-certificate", certificatePath, "--tls-key", filepath.Join(files.Directory, "key")), certificatePath
}

// chooseUploadVersion returns version, or HTTP/1.1 for a request that hangs at random in an old git's libcurl (docs/git-compatibility.md).
// Every git that reports its libcurl has the fix. See journal/bugs/http2-push-test-hangs.md.
func chooseUploadVersion(workspace *Workspace, version string, size int) string {
	if size >= 1<<20 && !strings.Contains(workspace.RunGit("version", "--build-options"), "libcurl") {
		return "HTTP/1.1"
	}
	return version
}

func TestPushAndCloneOverTLS(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	server, certificatePath := startTLSServer(t, cluster)
	for _, version := range []string{"HTTP/1.1", "HTTP/2"} {
		remote := FormatRemote("https://"+server.Address, cluster.Token, NewRepositoryName())
		workspace := InitRepository(t).WithEnv("GIT_SSL_CAINFO=" + certificatePath)
		commit := workspace.CommitFile("large", generateRandomBytes(3<<20))
		workspace.RunGit("-c", "http.version="+chooseUploadVersion(workspace, version, 3<<20), "push", remote, "main")
		workspace.RunGit("-c", "http.version="+version, "clone", remote, "clone")
		assert.Equal(t, commit, workspace.RunGit("-C", "clone", "rev-parse", "HEAD"))
	}
}

func TestLogsAndMetricsDescribeAPush(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	server := cluster.StartServer(t)
	name, workspace := NewRepositoryName(), InitRepository(t)
	workspace.CommitFile("file", "content")
	remote := FormatRemote(server.URL, cluster.CreateToken(t, "--repository", "*", "--scope", "write", "--subject", "agent-7"), name)
	workspace.RunGit("-c", "http.extraHeader=X-Request-Id: trace-1", "push", remote, "main")
	CloneRepository(t, remote)

	var record map[string]any
	require.NoError(t, json.Unmarshal([]byte(server.WaitForLogLine(`"operation":"push"`)), &record))
	assert.Subset(t, record, map[string]any{"request_id": "trace-1", "repository": name, "actor": "agent-7", "status": 200.0})

	metrics := sendHTTPRequest(t, "GET", server.URL+"/metrics", "", "").body
	for _, expected := range []string{
		`packlog_requests_total{operation="push",route="",status="200",transport="http"} 1`,
		`packlog_push_phase_duration_seconds_count{phase="commit"} 1`,
		`packlog_operations_decided_total{kind="push",verdict="accepted"} 1`,
		`packlog_slot_batch_size_count`, `packlog_slot_races_lost_total 0`,
		`packlog_store_requests_total{attempt="first",kind="create",result="ok"}`,
		`packlog_admission_waiting{queue="push"} 0`,
	} {
		assert.Contains(t, metrics, expected)
	}
	assert.NotContains(t, metrics, name)
	assert.Equal(t, http.StatusNotFound, sendHTTPRequest(t, "GET", server.URL+"/debug/pprof/", "", "").status)
}

func TestLogNamesWhoCreatedARepository(t *testing.T) {
	t.Parallel()
	cluster, name := GetSharedCluster(t), NewRepositoryName()
	server := cluster.StartServer(t)
	sendHTTPRequest(t, "POST", server.URL+"/api/v1/repositories", cluster.Token, `{"name": "`+name+`"}`)
	assert.Contains(t, server.WaitForLogLine(`"status":201`), `"repository":"`+name+`","actor":"dev"`)
}

func TestGitFollowsARename(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	oldName, workspace := pushNewRepository(t, cluster)
	newName := NewRepositoryName()
	cluster.NewWorkspace(t).RunPacklog("repo", "rename", oldName, newName)
	workspace.CommitFile("file", "content")
	workspace.RunGit("push", cluster.GetRemote(oldName), "main")
	for _, version := range []string{"0", "2"} {
		clone := CloneRepository(t, cluster.GetRemote(oldName), "-c", "protocol.version="+version)
		assert.Equal(t, workspace.RunGit("rev-parse", "HEAD"), clone.RunGit("rev-parse", "HEAD"))
	}
	assert.Equal(t, workspace.ListRefs("."), workspace.ListRefs(cluster.GetRemote(newName)))
}
