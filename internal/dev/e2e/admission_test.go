package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	forbiddenText  = "FORBIDDEN-TEXT"
	refusalMessage = "remove the key and amend the commit"
)

type admissionRequest struct {
	Repository, Actor, Token string
	Updates                  []struct{ Ref, Old, New string }
	Objects                  []admissionObject
}

type admissionObject struct {
	ID, Type string
	Size     int
	Paths    []string
}

// admissionService refuses every write with an object that contains forbiddenText. It reads from another instance than the one that asks.
type admissionService struct {
	syncClient
	readerURL string
	// flags makes an instance ask this service.
	flags []string
	// statusOverride, unless 0, is the answer to every request. -1 gives none.
	statusOverride atomic.Int64

	mutex    sync.Mutex
	requests []admissionRequest
}

func startAdmissionService(t *testing.T, flags ...string) *admissionService {
	t.Parallel()
	cluster := GetSharedCluster(t)
	operator, s := cluster.NewWorkspace(t), &admissionService{}
	secret := operator.RunPacklog("webhook", "secret")
	operator.WriteFile("secret", secret)
	verifier, err := standardwebhooks.NewWebhook(secret)
	require.NoError(t, err)
	serviceURL := startLoopbackServer(t, func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		var proposed admissionRequest
		assert.NoError(t, verifier.Verify(body, request.Header))
		assert.NoError(t, json.Unmarshal(body, &proposed))
		var document any
		assert.NoError(t, json.Unmarshal(body, &document))
		assert.NoError(t, s.description.Components.Schemas["ProposedWrite"].Value.VisitJSON(document))
		s.mutex.Lock()
		s.requests = append(s.requests, proposed)
		s.mutex.Unlock()
		switch status := s.statusOverride.Load(); {
		case status < 0:
			<-request.Context().Done()
		case status > 0:
			response.WriteHeader(int(status))
		case slices.ContainsFunc(proposed.Objects, func(added admissionObject) bool { return s.isForbidden(proposed, added) }):
			http.Error(response, refusalMessage, http.StatusUnprocessableEntity)
		}
	})
	s.flags = []string{"--admission-url", serviceURL, "--admission-timeout", "2m", "--webhook-secret-file", operator.Directory + "/secret"}
	s.syncClient = syncClient{apiClient: newAPIClient(t, cluster), cluster: cluster, name: NewRepositoryName()}
	s.server, s.readerURL = cluster.StartServer(t, slices.Concat(s.flags, flags)...), cluster.StartServer(t, s.flags...).URL
	s.baseURL, s.remote = s.server.URL+"/api/v1", FormatRemote(s.server.URL, cluster.Token, s.name)
	return s
}

func (s *admissionService) readContent(name, token, path string) httpResponse {
	reader := s.withToken(token)
	reader.baseURL = s.readerURL + "/api/v1"
	return reader.sendRequest("GET /"+name+"/admission/"+path, "")
}

func (s *admissionService) isForbidden(proposed admissionRequest, added admissionObject) bool {
	content := s.readContent(proposed.Repository, proposed.Token, "objects/"+added.ID)
	assert.Equal(s.t, http.StatusOK, content.status)
	assert.Len(s.t, content.body, added.Size)
	return strings.Contains(content.body, forbiddenText)
}

// takeRequests returns the requests since its last call.
func (s *admissionService) takeRequests() (requests []admissionRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requests, s.requests = s.requests, nil
	return requests
}

func (s *admissionService) countRequests() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.requests)
}

// requireUnreadable checks each object of the refused request, which is the last one, and its token.
func (s *admissionService) requireUnreadable() {
	s.t.Helper()
	requests, clone := s.takeRequests(), InitRepository(s.t)
	refused := requests[len(requests)-1]
	for _, added := range refused.Objects {
		require.Equal(s.t, http.StatusUnauthorized, s.readContent(refused.Repository, refused.Token, "objects/"+added.ID).status)
		if added.Type == "lfs" {
			url := s.cluster.URL + "/" + refused.Repository + ".git/info/lfs/objects/" + added.ID
			require.Equal(s.t, http.StatusNotFound, sendHTTPRequest(s.t, http.MethodGet, url, s.token, "").status)
		} else {
			require.NotZero(s.t, clone.TryGit("fetch", s.cluster.GetRemote(refused.Repository), added.ID).ExitCode)
		}
	}
}

func (s *admissionService) requireRefusal(request string, body jsonObject) {
	s.t.Helper()
	require.Contains(s.t, s.call(http.StatusBadRequest, request, body)["message"], refusalMessage)
	s.requireUnreadable()
}

func TestAdmissionSeesEveryNewObjectOfAPush(t *testing.T) {
	service := startAdmissionService(t)
	local, text := pushInitialCommit(t, service.remote), strings.Repeat("a line of a file that gets a delta\n", 200)
	oldID := local.CommitFile("directory/file", text)
	local.RunGit("push", service.remote, "main")
	service.takeRequests()

	local.CommitFile("directory/file", text+"second")
	local.CommitFile("copy", text+"second")
	newID := local.CommitFile("directory/file", text+"third")
	local.RunGit("push", service.remote, "main")
	requests := service.takeRequests()
	require.Len(t, requests, 1)
	require.Equal(t, service.name, requests[0].Repository)
	require.Equal(t, "dev", requests[0].Actor)
	require.Equal(t, fmt.Sprintf("[{refs/heads/main %s %s}]", oldID, newID), fmt.Sprint(requests[0].Updates))
	var ids []string
	for _, added := range requests[0].Objects {
		if ids = append(ids, added.ID); added.ID == local.RunGit("rev-parse", "HEAD:copy") {
			require.ElementsMatch(t, []string{"copy", "directory/file"}, added.Paths)
		}
		require.Equal(t, added.Type == "blob", len(added.Paths) > 0)
	}
	require.ElementsMatch(t, strings.Fields(local.RunGit("rev-list", "--objects", "--no-object-names", oldID+"..")), ids)

	local.RunGit("push", service.remote, "main:other")
	local.RunGit("push", service.remote, ":other")
	require.Empty(t, service.takeRequests(), "these pushes add no object")

	local.CommitFile("directory/file", text+forbiddenText)
	local.CommitFile("directory/file", text+"reverted")
	requireFailure(t, local.TryGit("push", service.remote, "main"), refusalMessage)
	service.requireUnreadable()
	requireFailure(t, local.TryGit("-c", "http.extraHeader=Idempotency-Key: refused", "push", service.remote, "main"), refusalMessage)
	service.requireUnreadable()
	require.NotContains(t, service.cluster.NewWorkspace(t).RunPacklog("log", service.name, "--json"), refusalMessage)

	// No ref reaches the blob of this pack.
	blobID := local.Run(forbiddenText, "git", "hash-object", "-w", "--stdin")
	command := fmt.Sprintf("%040d %s refs/heads/unreachable\x00report-status", 0, newID)
	body := fmt.Sprintf("%04x%s0000%s", len(command)+4, command, local.TryRun(blobID+"\n", "git", "pack-objects", "--stdout").Stdout)
	response := sendHTTPRequest(t, http.MethodPost, service.server.URL+"/"+service.name+".git/git-receive-pack", service.token, body, "Content-Type", "application/x-git-receive-pack-request")
	require.Contains(t, response.body, "ng refs/heads/unreachable "+refusalMessage)
	service.requireUnreadable()
}

func TestAdmissionCoversSSH(t *testing.T) {
	fixture, service := newSSHFixture(t), startAdmissionService(t)
	fixture.files.WriteFile("authorized_keys", `repositories="*" `+fixture.generateKey("alice"))
	remote, local := formatSSHRemote(fixture.startServer(t, service.cluster, service.flags...), service.name), fixture.useKey(InitRepository(t), "alice")
	local.CommitFile("file", "clean")
	local.RunGit("push", remote, "main")
	require.Equal(t, "alice", service.takeRequests()[0].Actor)
	local.CommitFile("file", forbiddenText)
	requireFailure(t, local.TryGit("push", remote, "main"), refusalMessage)
	service.requireUnreadable()
}

func TestAdmissionCoversAPICommitsAndRemoteFetches(t *testing.T) {
	source := startUpstream(t)
	service := startAdmissionService(t, "--allowed-remote-host", getHostOfURL(source.url))
	source.commitAndPush("file", forbiddenText)
	service.requireRefusal("POST /"+service.name+"/fetch", source.newBody())
	service.requireError(http.StatusNotFound, "not_found", "GET /"+service.name, nil)
	source.work.RunGit("checkout", "--orphan", "clean")
	tip := source.commitAndPush("file", "clean")
	require.Equal(t, outcomes{"main": "updated"}, service.runTransfer("fetch", source.newBody("clean:main")))

	for _, fields := range [][2]string{{"Add a file", forbiddenText}, {forbiddenText, "content"}} {
		service.requireRefusal("POST /"+service.name+"/commits", jsonObject{"ref": "main", "old": tip, "message": fields[0], "changes": []jsonObject{{"path": "new", "content": fields[1]}}})
	}
	service.commitFile(service.name, "main", tip, "new", "content")
}

func TestAdmissionCoversLFSObjects(t *testing.T) {
	service := startAdmissionService(t, "--allowed-remote-host", getHostOfURL(GetSharedCluster(t).URL))
	cluster, content := service.cluster, generateRandomBytes(300_000)
	response := sendLFSRequest(t, http.MethodPut, service.server.URL, cluster.Token, service.name, content+forbiddenText)
	require.Equal(t, http.StatusBadRequest, response.status)
	require.Contains(t, response.body, refusalMessage)
	service.requireUnreadable()
	service.requireError(http.StatusNotFound, "not_found", "GET /"+service.name, nil)
	require.Equal(t, http.StatusOK, sendLFSRequest(t, http.MethodPut, service.server.URL, cluster.Token, service.name, content).status)

	// The instances of the cluster have no admission service, so the fork gets the object.
	local, fork := pushInitialCommit(t, service.remote), service.name+"-fork"
	service.call(http.StatusCreated, "POST /"+service.name+"/fork", jsonObject{"name": fork})
	require.Equal(t, http.StatusOK, sendLFSRequest(t, http.MethodPut, cluster.URL, cluster.Token, fork, forbiddenText).status)
	commitLFSPointer(local, "model.bin", forbiddenText)
	local.RunGit("push", cluster.GetRemote(fork), "main")
	service.requireRefusal("POST /"+service.name+"/merges", jsonObject{"ref": "main", "sources": []string{fork + ":main"}})
	service.requireRefusal("POST /"+service.name+"/fetch", jsonObject{"url": cluster.GetRemote(fork)})
}

func TestGitLFSPrintsTheRefusalAfterOneUpload(t *testing.T) {
	service := startAdmissionService(t)
	local := initLFSRepository(t, forbiddenText)
	result := local.TryGit("push", service.remote, "main")
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stdout+result.Stderr, refusalMessage)
	require.Equal(t, 1, service.countRequests(), "git-lfs must not repeat the upload")
	service.requireUnreadable()

	service.statusOverride.Store(http.StatusOK)
	local.RunGit("push", service.remote, "main")
}

func TestAdmissionCoversMergesAndQueues(t *testing.T) {
	service := startAdmissionService(t)
	repository, fork, unchecked := "/"+service.name, service.name+"-fork", newAPIClient(t, service.cluster)
	base := pushInitialCommit(t, service.remote).RunGit("rev-parse", "HEAD")
	service.call(http.StatusCreated, "POST "+repository+"/fork", jsonObject{"name": fork})
	unchecked.commitFile(fork, "main", base, "key", forbiddenText)
	service.commitFile(service.name, "topic", "", "topic", "content")
	tip := service.commitFile(service.name, "main", base, "other", "content")

	for _, isDryRun := range []bool{true, false} {
		service.requireRefusal("POST "+repository+"/merges", jsonObject{"ref": "main", "sources": []string{fork + ":main"}, "dry_run": isDryRun})
	}
	service.requireRefusal("POST "+repository+"/merges", jsonObject{"ref": "main", "sources": []string{"topic"}, "message": forbiddenText})

	service.cluster.NewWorkspace(t).RunPacklog("repo", "set-rule", service.name, "main", "--require-check=ci", "--merge-queue")
	service.requireRefusal("POST "+repository+"/queue", jsonObject{"ref": "main", "source": fork + ":main"})
	service.requireRefusal("POST "+repository+"/queue", jsonObject{"ref": "main", "source": "topic", "message": forbiddenText})
	// Only the candidate's commit has the author.
	entry := service.call(http.StatusAccepted, "POST "+repository+"/queue", jsonObject{
		"ref": "main", "method": "squash", "source": jsonObject{"revision": "topic", "author": jsonObject{"name": forbiddenText, "email": "a@example.com"}},
	})
	waitUntil(t, "the entry has the refusal", func() bool {
		return strings.Contains(fmt.Sprint(service.get(repository+"/queue/"+entry["id"].(string))), refusalMessage)
	})
	service.requireUnreadable()
	require.Equal(t, tip, service.get(repository + "/refs/main")["id"])
}

func TestRefusalOfOneMergeDoesNotFailConcurrentOnes(t *testing.T) {
	service := startAdmissionService(t)
	local := pushInitialCommit(t, service.remote)
	branches := local.CreateBranches("topic-", 6)
	local.RunGit("push", service.remote, "--all")
	var calls sync.WaitGroup
	for index, branch := range branches {
		calls.Go(func() {
			message, expectedStatus := "Merge", http.StatusOK
			if index%3 == 1 {
				message, expectedStatus = forbiddenText, http.StatusBadRequest
			}
			body, _ := json.Marshal(jsonObject{"ref": "main", "sources": []string{branch}, "method": "squash", "message": message})
			response := service.sendRequest("POST /"+service.name+"/merges", string(body))
			assert.Equal(t, expectedStatus, response.status, response.body)
		})
	}
	calls.Wait()
	require.Equal(t, "5", CloneRepository(t, service.remote).RunGit("rev-list", "--count", "HEAD"))
}

func TestUndecidedWriteIsRefusedUnlessAdmissionFailsOpen(t *testing.T) {
	t.Parallel()
	for _, failsOpen := range []bool{false, true} {
		t.Run(fmt.Sprint("failsOpen=", failsOpen), func(t *testing.T) {
			service := startAdmissionService(t, "--admission-timeout", "200ms", fmt.Sprint("--admission-fail-open=", failsOpen))
			local := pushInitialCommit(t, service.cluster.GetRemote(service.name))
			for _, status := range []int64{-1, http.StatusInternalServerError, http.StatusFound} {
				service.statusOverride.Store(status)
				local.CommitFile("file", fmt.Sprint(status))
				result := local.TryGit("push", service.remote, "main")
				upload := sendLFSRequest(t, http.MethodPut, service.server.URL, service.token, service.name, fmt.Sprint(status))
				if failsOpen {
					require.Zero(t, result.ExitCode, result.Stderr)
					require.Equal(t, http.StatusOK, upload.status)
				} else {
					requireFailure(t, result, "the admission service did not decide the write; nothing was changed")
					require.Equal(t, http.StatusServiceUnavailable, upload.status)
				}
			}
			require.Equal(t, failsOpen, local.ListRefs(service.remote)["refs/heads/main"] == local.RunGit("rev-parse", "HEAD"))
		})
	}
}

func TestAPINamesTheAdmissionServiceAsTheCauseOfAFailure(t *testing.T) {
	service := startAdmissionService(t)
	repository, base := "/"+service.name, pushInitialCommit(t, service.remote).RunGit("rev-parse", "HEAD")
	service.commitFile(service.name, "topic", "", "topic", "content")
	service.statusOverride.Store(http.StatusInternalServerError)

	commit := jsonObject{"ref": "main", "old": base, "message": "Add a file", "changes": []jsonObject{{"path": "new", "content": "content"}}}
	require.Contains(t, service.call(http.StatusServiceUnavailable, "POST "+repository+"/commits", commit)["message"], "admission service")
	merge := jsonObject{"ref": "main", "sources": []string{"topic"}, "method": "squash"}
	require.Contains(t, service.call(http.StatusGatewayTimeout, "POST "+repository+"/merges", merge)["message"], "admission service")
	require.Equal(t, base, service.get(repository + "/refs/main")["id"])
}

// A command has no admission service.
func TestCommandLeavesTheCandidateOfACheckedEntryToAServer(t *testing.T) {
	service := startAdmissionService(t)
	repository, operator := "/"+service.name, service.cluster.NewWorkspace(t)
	pushInitialCommit(t, service.remote)
	service.commitFile(service.name, "topic", "", "topic", "content")
	operator.RunPacklog("repo", "set-rule", service.name, "main", "--require-check=ci", "--merge-queue")
	service.statusOverride.Store(http.StatusInternalServerError)
	entry := service.call(http.StatusAccepted, "POST "+repository+"/queue", jsonObject{"ref": "main", "method": "squash", "source": "topic"})
	getState := func() any { return service.get(repository + "/queue/" + entry["id"].(string))["state"] }

	operator.RunPacklog("gc", service.name)
	require.Equal(t, "queued", getState())
	service.statusOverride.Store(0)
	waitUntil(t, "a server has built the candidate", func() bool { return getState() == "testing" })
}
