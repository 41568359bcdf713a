package e2e

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// TestWriteBucketFixture writes the fixture of a new format version, before its release. It includes a backup of the bucket.
func TestWriteBucketFixture(t *testing.T) {
	path := os.Getenv("TEST_WRITE_BUCKET_FIXTURE")
	if path == "" {
		t.Skip("set TEST_WRITE_BUCKET_FIXTURE to the path of a new fixture")
	}
	cluster, store := startFixtureCluster(t, "PACKLOG_RETENTION=15d", "PACKLOG_PACKFILE_URI_MIN_SIZE=1")
	writer := &fixtureWriter{t: t, cluster: cluster, operator: cluster.NewWorkspace(t), expected: bucketExpectation{
		Refs: map[string]map[string]string{}, DeletedRefs: map[string]map[string]string{},
		EventCounts: map[string]int{}, LFSObjects: map[string]string{},
	}}
	writer.writeRecoveredFork(store)
	writer.writeRepairedSlot(store)
	writer.writeReusedNames()
	writer.writeReservation(store)
	writer.writeErasedLog()
	writer.writeErasedSourceOfAFork()
	writer.writeTreeSnapshot(store)
	writer.writeWebhookReceipt(store)
	writer.writeUnfinishedPurge()
	writer.writeImports()
	backupCluster, backupStore := startFixtureCluster(t)
	backupOperator := writer.operator.WithEnv(getBackupVariables(backupCluster)...)
	backupOperator.RunPacklog("backup", "create") // The second snapshot is then incremental.
	writer.writeShardedUpload(store)
	writer.writeSourceAndForks()
	writer.writeRenamedAndDeleted()
	writer.writeLargeRepository(store)
	writer.writeRequestsWithKeys()
	writer.writeDetachedRefs()
	writer.operator.RunPacklog("token", "revoke", "--subject", "revoked")
	writer.operator.RunPacklog("token", "revoke", "--namespace", "revoked")
	writer.writeSweepClaim(store)
	writer.writeClonePack(store)
	writer.writeLimitedWrites()
	writer.writeKeyedMerges()
	writer.writeDerivedMarkers(store)
	writer.writeFrozenRenames(store)
	require.NoError(t, cluster.RestartInstances(t.Context())) // It waits for background merges and checkpoints.

	files := writer.readBucket(store)
	requireEveryStoredKind(t, files)
	backupOperator.RunPacklog("backup", "create")
	for _, key := range maintenancetest.ListKeys(t, backupStore, fixtureBackupDirectory+"/") {
		content, err := backupStore.Get(t.Context(), key, objstore.Range{})
		require.NoError(t, err)
		files[key] = &fstest.MapFile{Data: content}
	}
	output, err := os.Create(path)
	require.NoError(t, err)
	archive := zip.NewWriter(output)
	require.NoError(t, archive.AddFS(files))
	require.NoError(t, archive.Close())
	require.NoError(t, output.Close())
}

type fixtureWriter struct {
	t        *testing.T
	cluster  *Cluster
	operator *Workspace
	expected bucketExpectation
}

func (w *fixtureWriter) pushMirror(source *Workspace, name string) {
	source.RunGit("push", "--mirror", w.cluster.GetRemote(name))
	w.expected.Refs[name] = source.ListRefs(".")
}

func (w *fixtureWriter) purge(name string) {
	w.operator.RunPacklog("gc", name, "--grace", "0s", "--retention", "0s")
}

func (w *fixtureWriter) writeSourceAndForks() {
	const name, fork, purgedFork = "fixture/source", "fixture/fork", "fixture/purged-fork"
	source := InitRepository(w.t)
	for lineCount := range 5 {
		source.CommitFile("directory/file", strings.Repeat("a line that makes a delta\n", 100+lineCount))
	}
	source.RunGit("tag", "--message", "annotated", "v1")
	source.CreateBranches("branch-", 260)
	w.pushMirror(source, name)
	source.RunGit("branch", "--delete", "--force", "branch-0")
	w.pushMirror(source, name)
	w.purge(name)

	const content = "a Git LFS object"
	lfsPath := fmt.Sprintf(".git/info/lfs/objects/%x", sha256.Sum256([]byte(content)))
	require.Equal(w.t, 200, sendHTTPRequest(w.t, "PUT", w.cluster.URL+"/"+name+lfsPath, w.cluster.Token, content).status)
	w.expected.LFSObjects["/"+name+lfsPath], w.expected.LFSObjects["/"+fork+lfsPath] = content, content
	w.operator.RunPacklog("repo", "protect", name, "main")
	newAPIClient(w.t, w.cluster).call(200, "PATCH /"+name, jsonObject{"ref_rules": []jsonObject{
		{"pattern": "release/*", "required_checks": []string{"ci"}}, {"pattern": "refs/checks/*", "expire_after_seconds": 2592000},
	}})
	w.operator.RunPacklog("repo", "fork", name, purgedFork)
	w.operator.RunPacklog("repo", "delete", purgedFork, "--yes")
	w.purge(purgedFork)
	w.operator.RunPacklog("repo", "fork", name, fork)
	source.CommitFile("forked", "content")
	w.pushMirror(source, fork)

	w.pushMirror(source, name)
	w.operator.RunPacklog("gc", name)
	w.cluster.SetFaults(w.t, faultproxy.Faults{Latency: faultproxy.NewUniformLatency(30*time.Millisecond, 80*time.Millisecond)})
	var pushes sync.WaitGroup
	for _, branch := range source.CreateBranches("contended-", 30) {
		pushes.Go(func() {
			assert.Zero(w.t, source.TryGit("push", "--push-option=reason=fixture", w.cluster.GetRemote(name), branch).ExitCode)
		})
		time.Sleep(50 * time.Millisecond)
	}
	pushes.Wait()
	w.cluster.SetFaults(w.t, faultproxy.Faults{})
	w.expected.Refs[name] = source.ListRefs(".")
}

func (w *fixtureWriter) writeRenamedAndDeleted() {
	const oldName, newName, deletedName = "fixture/old-name", "fixture/sha256", "fixture/deleted"
	source := InitRepository(w.t, "--object-format=sha256")
	source.CommitFile("file", "content")
	w.pushMirror(source, oldName)
	w.purge(oldName)
	w.operator.RunPacklog("repo", "rename", oldName, newName)
	w.pushMirror(source, deletedName)
	w.operator.RunPacklog("repo", "delete", deletedName, "--yes")
	w.operator.RunPacklog("gc", deletedName, "--grace", "0s")
	w.expected.Refs[newName], w.expected.DeletedRefs[deletedName] = w.expected.Refs[oldName], w.expected.Refs[deletedName]
	delete(w.expected.Refs, oldName)
	delete(w.expected.Refs, deletedName)
}

// writeRequestsWithKeys leaves a merge batch, a joined rename, and receipts of each kind.
func (w *fixtureWriter) writeRequestsWithKeys() {
	const oldName, name = "fixture/old-keys", "fixture/keys"
	source, client := InitRepository(w.t), newAPIClient(w.t, w.cluster)
	sendWithKey := func(expectedStatus int, request, body string) {
		response := client.sendRequest(request, body, "Idempotency-Key", "fixture")
		require.Equal(w.t, expectedStatus, response.status, response.body)
	}
	source.CommitFile("file", "content")
	source.RunGit("push", w.cluster.GetRemote(oldName), "main")
	w.operator.RunPacklog("repo", "rename", oldName, name)
	sendWithKey(200, "POST /"+oldName+"/rename", `{"name": "`+name+`"}`)
	source.CommitFile("topic", "content")
	source.RunGit("-c", "http.extraHeader=Idempotency-Key: fixture", "push", w.cluster.GetRemote(name), "main:topic")
	sendWithKey(200, "POST /"+name+"/merges", `{"ref": "main", "sources": ["topic"]}`)
	sendWithKey(200, "PATCH /"+name, `{"protect": ["main"]}`)
	sendWithKey(409, "POST ", `{"name": "`+name+`"}`)
	w.operator.RunPacklog("gc", name, "--grace", "0s")
	w.expected.Refs[name] = CloneRepository(w.t, w.cluster.GetRemote(name), "--mirror").ListRefs(".")
}

func (w *fixtureWriter) writeDetachedRefs() {
	const name, refCount = "fixture/many-refs", 16_400
	source := InitRepository(w.t)
	id := source.CommitFile("file", "content")
	w.pushMirror(source, name)
	updates := make([]jsonObject, refCount)
	for index := range updates {
		ref := fmt.Sprint("refs/heads/", index)
		updates[index], w.expected.Refs[name][ref] = jsonObject{"ref": ref, "old": "", "new": id}, id
	}
	newAPIClient(w.t, w.cluster).call(200, "POST /"+name+"/refs", jsonObject{"updates": updates})
	w.purge(name)
}

// writeLargeRepository leaves an optimized pack with a prefix lookup table and forward deltas, a tip hint, a merged pack, and a heartbeat slot.
func (w *fixtureWriter) writeLargeRepository(store objstore.Store) {
	const name = "fixture/large"
	source := InitRepository(w.t)
	content := generateRandomBytes(300 << 10)
	for index := range 3 {
		source.CommitFile("file", fmt.Sprint(content, index))
	}
	var stream strings.Builder
	stream.WriteString("commit refs/heads/many-files\ncommitter Test <test@example.com> now\ndata 0\n")
	for index := range 4200 {
		fmt.Fprintf(&stream, "M 644 inline %d\ndata 4\n%04d\n", index, index)
	}
	source.Run(stream.String(), "git", "fast-import", "--quiet", "--date-format=now")
	// A repack writes forward deltas only if the default branch reaches enough objects for a bitmap.
	source.RunGit("merge", "--strategy=ours", "--allow-unrelated-histories", "--no-edit", "many-files")
	w.pushMirror(source, name)
	w.purge(name)
	for index := range 9 {
		source.CommitFile("file", fmt.Sprint(index))
		w.pushMirror(source, name)
	}

	logs := repolog.NewClient(store, repolog.Options{})
	defer logs.Close()
	var state *repostate.State
	waitUntil(w.t, "a merge", func() bool {
		state, _ = logs.Open(name).ReadState(w.t.Context(), repolog.Fresh)
		return len(state.Packs) > 0 && len(state.Packs) < 9
	})
	heartbeat := state.Decide(nil, repostate.Stamp{Time: state.Time, WriterID: 1, Combining: true})
	heartbeat.IntervalMilliseconds = 80
	require.NoError(w.t, store.Create(w.t.Context(), keys.GetSlotKey(name, heartbeat.Slot), heartbeat.Encode()))

	var graphs []storedpack.GraphSummary
	for _, pack := range state.Packs {
		summary, err := storedpack.ParseSummary(pack.Summary)
		require.NoError(w.t, err)
		if summary.Graph != nil {
			graphs = append(graphs, *summary.Graph)
		}
	}
	require.True(w.t, slices.ContainsFunc(graphs, func(graph storedpack.GraphSummary) bool { return graph.HasPrefixLookup && graph.BitmapCount > 0 }))
	require.True(w.t, slices.ContainsFunc(graphs, func(graph storedpack.GraphSummary) bool { return graph.IsMerge }))
	require.True(w.t, slices.ContainsFunc(graphs, func(graph storedpack.GraphSummary) bool { return graph.ForwardBytes > 0 }))
}

// writeUnfinishedPurge leaves the records of a pruning and of a purge.
func (w *fixtureWriter) writeUnfinishedPurge() {
	const name, fork = "fixture/purged", "fixture/holder"
	source := InitRepository(w.t)
	source.CommitFile("file", "content")
	source.CommitFile("secret", "purged content")
	w.pushMirror(source, name)
	w.operator.RunPacklog("repo", "fork", name, fork)
	w.expected.Refs[fork] = w.expected.Refs[name]
	source.RunGit("reset", "--hard", "HEAD~")
	w.pushMirror(source, name)
	require.Equal(w.t, exitcode.Conflict, w.operator.TryPacklog("gc", name, "--grace", "0s", "--retention", "0s").ExitCode)
}

// writeImports leaves a push that changes the default branch.
func (w *fixtureWriter) writeImports() {
	const name = "fixture/imported"
	source := InitRepository(w.t)
	source.CommitFile("file", "content")
	w.operator.RunPacklog("repo", "import", name, source.Directory)
	source.RunGit("branch", "--move", "trunk")
	w.operator.RunPacklog("repo", "import", name, source.Directory)
	w.expected.Refs[name] = source.ListRefs(".")
}

// writeShardedUpload pushes after slots that ask for shards, as those of a combiner under sustained load do.
func (w *fixtureWriter) writeShardedUpload(store objstore.Store) {
	const name = "fixture/sharded"
	source := InitRepository(w.t)
	source.CommitFile("file", "content")
	w.pushMirror(source, name)
	logs := repolog.NewClient(store, repolog.Options{})
	defer logs.Close()
	waitUntil(w.t, "a sharded upload", func() bool {
		state, err := logs.Open(name).ReadState(w.t.Context(), repolog.Fresh)
		require.NoError(w.t, err)
		source.CommitFile("file", fmt.Sprint(state.Slot))
		request := state.Decide(nil, repostate.Stamp{Time: repostate.NewTimestamp(time.Now()), WriterID: 1, Combining: true, LastShardedSlot: state.Slot + 1})
		if store.Create(w.t.Context(), keys.GetSlotKey(name, request.Slot), request.Encode()) != nil {
			return false // The last combiner has written another slot.
		}
		w.pushMirror(source, name)
		return w.hasKey(store, "^uploads/"+name+"~")
	})
}

// writeTreeSnapshot leaves a segment, and a layer of the tree snapshot above it.
func (w *fixtureWriter) writeTreeSnapshot(store objstore.Store) {
	const name = "fixture/tree-snapshot"
	source := InitRepository(w.t)
	var stream strings.Builder
	stream.WriteString(formatImportedCommit("refs/heads/main", "files"))
	for index := range 8300 {
		fmt.Fprintf(&stream, "M 644 inline %d/%d\ndata 4\n%04d\n", index%64, index, index)
	}
	importCommits(source, stream.String())
	source.RunGit("reset", "--hard")
	w.pushMirror(source, name)
	w.purge(name)
	commitCount := 0
	waitUntil(w.t, "a layer", func() bool {
		commitCount++
		source.CommitFile("file", fmt.Sprint(commitCount))
		w.pushMirror(source, name)
		return len(w.readState(store, name).HeadHistory.ListLayerPacks()) > 0
	})
}

func (w *fixtureWriter) writeWebhookReceipt(store objstore.Store) {
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer receiver.Close()
	w.operator.WriteFile("secret", w.operator.RunPacklog("webhook", "secret"))
	server := w.cluster.StartServer(w.t, "--webhook-url", receiver.URL, "--webhook-secret-file", filepath.Join(w.operator.Directory, "secret"), "--sweep-interval=1s")
	const name = "fixture/webhooks"
	source := InitRepository(w.t)
	source.CommitFile("file", "content")
	source.RunGit("push", FormatRemote(server.URL, w.cluster.Token, name), "main")
	w.expected.Refs[name] = source.ListRefs(".")
	waitUntil(w.t, "a receipt", func() bool { return w.hasKey(store, "^webhooks/"+name+"/") })
	server.StartDraining()
	server.Wait()
}

func (w *fixtureWriter) writeClonePack(store objstore.Store) {
	header := "--config=http." + w.cluster.URL + "/.extraHeader=Authorization: Bearer " + w.cluster.Token
	waitUntil(w.t, "a clone pack", func() bool {
		CloneRepository(w.t, w.cluster.URL+"/fixture/keys", header, "--config=fetch.uriProtocols=http")
		return w.hasKey(store, `/clone/.*\.tips$`)
	})
}

func (w *fixtureWriter) hasKey(store objstore.Store, pattern string) bool {
	return slices.ContainsFunc(maintenancetest.ListKeys(w.t, store, ""), regexp.MustCompile(pattern).MatchString)
}

func (w *fixtureWriter) writeSweepClaim(store objstore.Store) {
	sweeper := w.cluster.StartServer(w.t, "--sweep-interval=1s")
	waitUntil(w.t, "a sweep claim", func() bool { return w.hasKey(store, "^"+keys.SweepsRoot) })
	sweeper.StartDraining()
	sweeper.Wait()
}

func (w *fixtureWriter) readBucket(store objstore.Store) fstest.MapFS {
	files := fstest.MapFS{}
	for info, err := range objstore.ListAll(w.t.Context(), store, objstore.ListQuery{}) {
		require.NoError(w.t, err)
		content, err := store.Get(w.t.Context(), info.Key, objstore.Range{})
		require.NoError(w.t, err)
		files[fixtureBucketDirectory+"/"+info.Key] = &fstest.MapFile{Data: content}
		if slot, isSlot := keys.ParseSlotKey(info.Key); isSlot && slot == 1 {
			name, _ := keys.ParseRepository(info.Key)
			w.expected.EventCounts[string(name)] = countEvents(w.operator, string(name))
		}
	}
	encoded, err := json.MarshalIndent(w.expected, "", " ")
	require.NoError(w.t, err)
	files[fixtureExpectationFile] = &fstest.MapFile{Data: encoded}
	return files
}

func requireEveryStoredKind(t *testing.T, files fstest.MapFS) {
	var storeKeys, operationKinds []string
	for path, file := range files {
		key := strings.TrimPrefix(path, fixtureBucketDirectory+"/")
		storeKeys = append(storeKeys, key)
		if slot, isSlot := keys.ParseSlotKey(key); isSlot {
			record, err := repostate.DecodeRecord(file.Data, slot)
			require.NoError(t, err)
			for _, decision := range record.Decisions {
				operationKinds = append(operationKinds, decision.Operation.GetKind())
			}
		}
	}
	require.Subset(t, operationKinds, strings.Fields(
		"push replace fence condemn retire create delete configure freeze pin unpin release_source add_large_objects refusal join_rename reserve_ref replace_layers reset merge_answer",
	))
	for _, pattern := range []string{
		`/latest$`, `/checkpoints/.*-0$`, `/checkpoints/.*-[1-9a-f]`, `^uploads/.*\.pack$`, `\.manifest$`, `^packs/`, `^lfs/`, `^due/`, `^sweeps/`,
		`-[0-9a-f]{64}\..+\.pack$`, `\.refs$`, `/log/tail$`, `^hints/.*/tip$`, `^periods/`, `^revocations/`,
		`^uploads/.*~[1-3]/`, `/clone/.*\.pack$`, `/clone/.*\.tips$`, `/clone/.*\.demand$`, `/clone/.*\.claim$`, `^purges/`,
		`^links/`, `/unpinned/`, `/lfs-write/`, `^heads/`, `^location/`, `^subscriptions/`, `^webhooks/`,
		`^erasures/`, `^rates/`,
	} {
		assert.True(t, slices.ContainsFunc(storeKeys, regexp.MustCompile(pattern).MatchString), "no key matches %s", pattern)
	}
}
