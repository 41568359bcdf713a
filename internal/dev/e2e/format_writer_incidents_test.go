package e2e

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// pushNewRepository creates name with one commit and one Git LFS object, which lfsReaders must be able to read later.
func (w *fixtureWriter) pushNewRepository(name string, lfsReaders ...string) *Workspace {
	source := InitRepository(w.t)
	source.CommitFile("file", fmt.Sprint("content of ", name, len(w.expected.Refs)))
	w.pushMirror(source, name)
	content := "a Git LFS object of " + name
	lfsPath := fmt.Sprintf(".git/info/lfs/objects/%x", sha256.Sum256([]byte(content)))
	require.Equal(w.t, 200, sendHTTPRequest(w.t, "PUT", w.cluster.URL+"/"+name+lfsPath, w.cluster.Token, content).status)
	for _, reader := range lfsReaders {
		w.expected.LFSObjects["/"+reader+lfsPath] = content
	}
	return source
}

func (w *fixtureWriter) readState(store objstore.Store, name reponame.Name) *repostate.State {
	logs := repolog.NewClient(store, repolog.Options{})
	defer logs.Close()
	state, err := logs.Open(name).ReadState(w.t.Context(), repolog.Fresh)
	require.NoError(w.t, err)
	return state
}

func (w *fixtureWriter) submitOperation(store objstore.Store, name reponame.Name, operation repostate.Operation) {
	logs := repolog.NewClient(store, repolog.Options{})
	defer logs.Close()
	log := logs.Open(name)
	state, err := log.ReadState(w.t.Context(), repolog.Fresh)
	require.NoError(w.t, err)
	operation.ValidatedAt = state.Slot
	_, err = log.Submit(w.t.Context(), operation, nil)
	require.NoError(w.t, err)
}

// truncateLog deletes the slots of name after lastSlot, with all that was derived from them, and restarts the instances.
func (w *fixtureWriter) truncateLog(store objstore.Store, name reponame.Name, lastSlot uint64) {
	require.NoError(w.t, w.cluster.RestartInstances(w.t.Context()))
	for _, root := range []string{keys.LogRoot, keys.DerivedRoot, keys.HintsRoot} {
		for _, key := range maintenancetest.ListKeys(w.t, store, keys.GetPrefix(root, name)) {
			if slot, _ := keys.ParseSlotKey(key); slot > lastSlot || !strings.Contains(key, "/slots/") {
				require.NoError(w.t, store.Delete(w.t.Context(), key))
			}
		}
	}
	require.NoError(w.t, w.cluster.RestartInstances(w.t.Context()))
}

// writeReusedNames leaves a repository under the former name of a renamed one, and one under the name of a deleted one.
func (w *fixtureWriter) writeReusedNames() {
	const name, newName = "fixture/reused", "fixture/reused-before"
	w.pushNewRepository(name, newName)
	w.operator.RunPacklog("repo", "rename", name, newName)
	w.expected.Refs[newName] = w.expected.Refs[name]
	w.operator.RunPacklog("repo", "create", name)
	w.pushNewRepository(name)
	w.operator.RunPacklog("repo", "delete", name, "--yes")
	w.operator.RunPacklog("repo", "create", name)
	w.pushNewRepository(name, name)
}

// writeRecoveredFork leaves a fork whose pin a copy of the bucket lacked, with its link.
func (w *fixtureWriter) writeRecoveredFork(store objstore.Store) {
	const name, fork = "fixture/lost-pin", "fixture/lost-pin-fork"
	w.pushNewRepository(name, name, fork)
	copiedSlot := w.readState(store, name).Slot
	w.operator.RunPacklog("repo", "fork", name, fork)
	w.expected.Refs[fork] = w.expected.Refs[name]
	w.truncateLog(store, name, copiedSlot)
	w.operator.RunPacklog("recover")
}

func (w *fixtureWriter) writeRepairedSlot(store objstore.Store) {
	const name = "fixture/repaired"
	source := InitRepository(w.t)
	for index := range 4 {
		source.CommitFile("file", fmt.Sprint(index))
		w.pushMirror(source, name)
		if index == 2 {
			require.NoError(w.t, store.Delete(w.t.Context(), keys.GetSlotKey(name, 2)))
			w.operator.RunPacklog("repair", name)
			require.NoError(w.t, w.cluster.RestartInstances(w.t.Context()))
		}
	}
}

// writeReservation logs the reservation with which a merge that keeps losing asks pushes to wait.
func (w *fixtureWriter) writeReservation(store objstore.Store) {
	const name = "fixture/reserved"
	w.pushNewRepository(name)
	reservation := &repostate.ReserveRef{Ref: "refs/heads/main", Holder: repostate.MergeRequestID{1}, LifetimeSeconds: 5}
	w.submitOperation(store, name, repostate.Operation{Actor: "fixture", ReserveRef: reservation})
	w.operator.RunPacklog("gc", name) // It writes a checkpoint, which holds the reservation.
}

// writeErasedLog leaves a repository whose log begins with the erased slots of an earlier one.
func (w *fixtureWriter) writeErasedLog() {
	const namespace, name = "erased", "erased/reused"
	w.pushNewRepository(name)
	w.operator.RunPacklog("namespace", "purge", namespace, "--yes", "--no-wait")
	w.operator.RunPacklog("namespace", "erase-logs", namespace, "--yes")
	w.operator.RunPacklog("repo", "create", name)
	w.pushNewRepository(name, name)
}

// writeFrozenRenames leaves one rename that crashed after its freeze, and one that crashed after it created its target.
func (w *fixtureWriter) writeFrozenRenames(store objstore.Store) {
	const early, late, lateTarget = "fixture/frozen", "fixture/frozen-late", "fixture/frozen-late-target"
	w.pushNewRepository(late, lateTarget)
	w.operator.RunPacklog("repo", "rename", late, lateTarget)
	w.expected.Refs[lateTarget] = w.expected.Refs[late]
	w.truncateLog(store, late, w.readState(store, late).DeletedSlot-1)
	w.pushNewRepository(early)
	w.submitOperation(store, early, repostate.Operation{Actor: "fixture", Freeze: &repostate.Freeze{Target: early + "-target"}})
	require.Equal(w.t, repostate.Frozen, w.readState(store, early).Status)
	require.Equal(w.t, repostate.Frozen, w.readState(store, late).Status)
}

// writeDerivedMarkers leaves the record of a released pin, and the marker of a Git LFS writer.
func (w *fixtureWriter) writeDerivedMarkers(store objstore.Store) {
	const name, fork = "fixture/markers", "fixture/expired-fork"
	w.pushNewRepository(name, name)
	w.operator.RunPacklog("repo", "fork", name, fork)
	w.operator.RunPacklog("gc", name)
	w.operator.RunPacklog("repo", "delete", fork, "--yes")
	waitUntil(w.t, "the release of the fork's pin", func() bool {
		w.operator.RunPacklog("gc", fork, "--grace", "2s", "--retention", "2s")
		return w.hasKey(store, "^derived/"+name+"/unpinned/")
	})
	require.NoError(w.t, store.Create(w.t.Context(), keys.GetLFSWriteKey(name, 1, [8]byte{1}), nil))
}
