package httpserver_test

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/writelimit"
	"github.com/veltrane/packlog/internal/transport/api"
	"github.com/veltrane/packlog/internal/transport/auth"
)

const keyedRepository reponame.Name = "acme/app"

// keyedFleet is a store in which keyedRepository has the branches main and topic, and a token with limits.
type keyedFleet struct {
	t         *testing.T
	store     objstore.Store
	first     *maintenancetest.Instance
	publicKey ed25519.PublicKey
	token     string
}

func runWithKeyedFleet(t *testing.T, limits writelimit.Limits, test func(*keyedFleet)) {
	runWithKeyedFleetOfScope(t, auth.ScopeWrite, limits, test)
}

func runWithKeyedFleetOfScope(t *testing.T, scope auth.Scope, limits writelimit.Limits, test func(*keyedFleet)) {
	synctest.Test(t, func(t *testing.T) {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		f := &keyedFleet{t: t, store: objstore.NewMemory(), publicKey: publicKey}
		f.token, err = auth.SignToken(privateKey, &auth.Grant{
			Subject: "agent", Scope: scope, Repositories: []string{"*"}, Limits: limits, IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour),
		})
		require.NoError(t, err)
		f.first = f.startInstance()
		f.first.Push(keyedRepository, "main", maintenancetest.Commit{}, baseCommit)
		f.first.Push(keyedRepository, "topic", maintenancetest.Commit{}, nextCommit)
		test(f)
	})
}

func (f *keyedFleet) startInstance() *maintenancetest.Instance {
	return maintenancetest.StartInstance(f.t, f.store)
}

// sendWrite returns the status of an API call and its error code, or the status of a push.
func (f *keyedFleet) sendWrite(instance *maintenancetest.Instance, write encodedWrite, key string) string {
	request, response := httptest.NewRequestWithContext(f.t.Context(), write.method, write.path, strings.NewReader(write.body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
	request.Header.Set("Authorization", "Bearer "+f.token)
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	newServerWithKeys(f.t, instance.Node, f.publicKey).ServeHTTP(fullDuplexRecorder{response}, request)
	if !strings.HasPrefix(write.path, api.BasePath) {
		return response.Body.String()
	}
	var failure struct{ Code string }
	require.NoError(f.t, json.Unmarshal(response.Body.Bytes(), &failure))
	return strings.TrimSpace(fmt.Sprint(response.Code, " ", failure.Code))
}

// countAcceptedOperations covers every name that a test writes to.
func (f *keyedFleet) countAcceptedOperations() uint64 {
	return f.first.Sync(keyedRepository).Sequence + f.first.Sync("acme/new").Sequence
}

// requireCopyGets sends the copy of write to instance, and requires that it changes nothing.
func (f *keyedFleet) requireCopyGets(expected string, instance *maintenancetest.Instance, write encodedWrite) {
	f.t.Helper()
	operationCount := f.countAcceptedOperations()
	require.Contains(f.t, f.sendWrite(instance, write, "key"), expected)
	require.Equal(f.t, operationCount, f.countAcceptedOperations())
}

func (f *keyedFleet) deleteRepository() {
	_, err := f.first.Node.Admin.Delete(f.t.Context(), "admin", keyedRepository)
	require.NoError(f.t, err)
}

// displaceReceipts commits so many keyed updates of branch that the state forgets every earlier key.
func (f *keyedFleet) displaceReceipts(branch string) {
	for index := range 70 {
		ref, err := f.first.Open(keyedRepository).Log.Refs.GetRef(f.t.Context(), f.first.Sync(keyedRepository), "refs/heads/"+branch)
		require.NoError(f.t, err)
		update := repostate.RefUpdate{Name: "refs/heads/" + branch, Old: ref.ID, New: baseCommit.ID}
		if ref.ID == baseCommit.ID {
			update.New = nextCommit.ID
		}
		id := repostate.NewRequestID("other", fmt.Sprint(branch, index))
		require.Zero(f.t, f.first.Submit(keyedRepository, repostate.Operation{RequestID: id, Push: &repostate.Push{Updates: []repostate.RefUpdate{update}}}).Verdict)
	}
}

func encodePatchCommit(oldLine string) encodedWrite {
	patch := "diff --git a/file b/file\n--- a/file\n+++ b/file\n@@ -1,2 +1,2 @@\n-" + oldLine + "\n+patched\n context\n"
	return encodeCall("/acme/app/commits", fmt.Sprintf(`{"ref": "patched", "old": "", "message": "m", "patch": %q}`, patch))
}

// listKeyedWrites returns one accepted write for each endpoint that a token with limits can use.
func listKeyedWrites() map[string]encodedWrite {
	return map[string]encodedWrite{
		"push":        encodeMainPush("app", baseCommit, nextCommit, "", 0),
		"creation":    encodeCall("", `{"name": "acme/new", "default_branch": "trunk"}`),
		"fork":        encodeCall("/acme/app/fork", `{"name": "acme/new"}`),
		"restore-ref": encodeCall("/acme/app/restore-ref", `{"ref": "main", "slot": 1}`),
		"refs":        encodeCall("/acme/app/refs", fmt.Sprintf(`{"updates": [{"ref": "copy", "old": "", "new": "%s"}]}`, baseCommit.ID)),
		"commit":      encodeCall("/acme/app/commits", `{"ref": "new", "old": "", "message": "m", "changes": [{"path": "added", "content": "a"}]}`),
		"merge":       encodeCall("/acme/app/merges", `{"ref": "main", "sources": ["topic"]}`),
	}
}

func TestCopyOfEachWriteGetsItsVerdictAboveTheWriteRate(t *testing.T) {
	for name, write := range listKeyedWrites() {
		for _, isDisplaced := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " displaced ", isDisplaced), func(t *testing.T) {
				runWithKeyedFleet(t, writelimit.Limits{MaxWritesPerMinute: 1}, func(f *keyedFleet) {
					verdict := f.sendWrite(f.first, write, "key")
					require.Regexp(f.t, "^20[01]$|ok refs/heads/main", verdict)
					if isDisplaced {
						f.displaceReceipts("other")
					}
					cold := f.startInstance()
					require.Equal(f.t, "201", f.sendWrite(cold, encodeCall("", `{"name": "acme/unrelated"}`), ""))
					for _, instance := range []*maintenancetest.Instance{f.first, cold} {
						f.requireCopyGets(verdict, instance, write)
						require.Regexp(f.t, "429 rate_limited|max-writes-per-minute", f.sendWrite(instance, write, "other key"))
					}
				})
			})
		}
	}
}

func TestWriteAboveTheRateIsAppliedLaterWithTheSameKey(t *testing.T) {
	runWithKeyedFleet(t, writelimit.Limits{MaxWritesPerMinute: 1}, func(f *keyedFleet) {
		writes := listKeyedWrites()
		require.Equal(f.t, "200", f.sendWrite(f.first, writes["refs"], ""))
		f.requireCopyGets("another with its Idempotency-Key may be", f.first, writes["push"])
		time.Sleep(time.Minute)
		require.Contains(f.t, f.sendWrite(f.first, writes["push"], "key"), "ok refs/heads/main")
	})
}

func TestCopyOfAForkGetsItsVerdictUnderARefLimit(t *testing.T) {
	fork := listKeyedWrites()["fork"]
	addRef := func(f *keyedFleet) { f.first.Push(keyedRepository, "third", maintenancetest.Commit{}, baseCommit) }
	for _, changeSource := range []func(*keyedFleet){addRef, (*keyedFleet).deleteRepository} {
		runWithKeyedFleet(t, writelimit.Limits{MaxRefCount: 2}, func(f *keyedFleet) {
			require.Equal(f.t, "201", f.sendWrite(f.first, fork, "key"))
			changeSource(f)
			f.requireCopyGets("201", f.startInstance(), fork)
		})
	}
	runWithKeyedFleet(t, writelimit.Limits{MaxRefCount: 2}, func(f *keyedFleet) {
		addRef(f)
		require.Equal(f.t, "403 restricted", f.sendWrite(f.first, fork, "key"))
		f.first.Push(keyedRepository, "third", baseCommit, maintenancetest.Commit{})
		require.Equal(f.t, "403 restricted", f.sendWrite(f.startInstance(), fork, "key"))
		require.False(f.t, f.first.Sync("acme/new").Exists())
	})
}

func TestRejectedCommitStaysRejectedWhenItsParentChanges(t *testing.T) {
	for verdict, write := range map[string]encodedWrite{
		"409 stale":     encodePatchCommit("first"),
		"404 not_found": encodeCall("/acme/app/commits", `{"ref": "new", "old": "", "message": "m", "parents": ["later"]}`),
	} {
		runWithKeyedFleet(t, writelimit.Limits{}, func(f *keyedFleet) {
			require.Equal(f.t, verdict, f.sendWrite(f.first, write, "key"))
			f.first.Push(keyedRepository, "main", baseCommit, maintenancetest.NewCommit("first\ncontext\n", baseCommit))
			f.first.Push(keyedRepository, "later", maintenancetest.Commit{}, baseCommit)
			f.requireCopyGets(verdict, f.startInstance(), write)
			require.Equal(f.t, "201", f.sendWrite(f.first, write, "other key"))
		})
	}
}

func TestDisplacedCopyOfACommitWithAnotherParentIsNotApplied(t *testing.T) {
	runWithKeyedFleet(t, writelimit.Limits{}, func(f *keyedFleet) {
		write, parent := encodePatchCommit("first"), maintenancetest.NewCommit("first\ncontext\nlast\n", baseCommit)
		f.first.Push(keyedRepository, "main", baseCommit, parent)
		require.Equal(f.t, "201", f.sendWrite(f.first, write, "key"))
		f.displaceReceipts("patched")
		f.first.Push(keyedRepository, "patched", nextCommit, maintenancetest.Commit{})
		f.first.Push(keyedRepository, "main", parent, maintenancetest.NewCommit("first\ncontext\nchanged\n", parent))
		f.requireCopyGets("504 outcome_unknown", f.startInstance(), write)
	})
}

func TestCopyOfASelfContainedPushIsNotAppliedUnderANewName(t *testing.T) {
	root := maintenancetest.NewCommit("root")
	command := pktline.AppendLine(nil, fmt.Sprintf("%040d %s refs/heads/master\x00report-status", 0, root.ID))
	write := encodedWrite{http.MethodPost, "/acme/app/git-receive-pack", string(command) + pktline.FlushPacket + string(root.Pack)}
	for _, hasReadNewName := range []bool{false, true} {
		runWithKeyedFleet(t, writelimit.Limits{}, func(f *keyedFleet) {
			other, renamed := f.startInstance(), write
			if hasReadNewName {
				other.Sync("acme/new")
			}
			require.Contains(f.t, f.sendWrite(f.first, write, "key"), "ok refs/heads/master")
			f.first.Push(keyedRepository, "master", root, maintenancetest.Commit{})
			_, err := f.first.Node.Admin.Rename(f.t.Context(), "admin", keyedRepository, "acme/new")
			require.NoError(f.t, err)
			renamed.path = "/acme/new/git-receive-pack"
			f.requireCopyGets("unknown", other, renamed)
		})
	}
}

func TestCopyIsNotInvalidInARepositoryOfAnotherObjectFormat(t *testing.T) {
	for _, name := range []string{"refs", "push", "restore-ref"} {
		runWithKeyedFleet(t, writelimit.Limits{}, func(f *keyedFleet) {
			write := listKeyedWrites()[name]
			require.Regexp(f.t, "^200$|ok refs/heads/main", f.sendWrite(f.first, write, "key"))
			f.deleteRepository()
			require.Equal(f.t, "201", f.sendWrite(f.first, encodeCall("", `{"name": "acme/app", "object_format": "sha256"}`), ""))
			f.requireCopyGets("unknown", f.startInstance(), write)
		})
	}
}
