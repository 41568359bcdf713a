package commit

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	testRepository reponame.Name = "acme/app"
	testLatency                  = 50 * time.Millisecond
)

// openCommitter returns a cold Committer in a client of its own, as a new instance has.
func openCommitter(t *testing.T, store objstore.Store, options repolog.Options) *Committer {
	t.Helper()
	options.Logger = slog.New(slog.DiscardHandler)
	client := repolog.NewClient(store, options)
	t.Cleanup(client.Close)
	return NewCommitter(client.Open(testRepository), client.Open)
}

// newID returns the zero ID for 0.
func newID(value int) object.ID {
	if value == 0 {
		return object.ID{}
	}
	return object.NewID(binary.BigEndian.AppendUint64(make([]byte, 12), uint64(value)))
}

// newPush moves branchCount branches, from firstBranch on, between two values of newID.
func newPush(firstBranch, branchCount, oldValue, newValue int) repostate.Operation {
	push := &repostate.Push{}
	for index := range branchCount {
		push.Updates = append(push.Updates, repostate.RefUpdate{Name: fmt.Sprint("refs/heads/", firstBranch+index), Old: newID(oldValue), New: newID(newValue)})
	}
	return repostate.Operation{Push: push}
}

func syncLog(t *testing.T, committer *Committer) *repostate.State {
	t.Helper()
	state, err := committer.log.ReadState(t.Context(), repolog.Fresh)
	require.NoError(t, err)
	return state
}

// requireCommits commits each operation on a fresh state.
func requireCommits(t *testing.T, committer *Committer, operations ...repostate.Operation) {
	t.Helper()
	for _, operation := range operations {
		operation.ValidatedAt = syncLog(t, committer).Slot
		result, err := committer.StartWrite(t.Context(), NewRequest(&operation)).CommitOperation(t.Context(), operation)
		require.NoError(t, err)
		require.Zero(t, result.Verdict)
	}
}

// newHistory returns a store with slotCount slots, of which slot n creates the branch n at newID(n), and their writer.
func newHistory(t *testing.T, slotCount int) (objstore.Store, *Committer) {
	t.Helper()
	memory := objstore.NewMemory()
	writer := openCommitter(t, memory, repolog.Options{})
	for branch := 1; branch <= slotCount; branch++ {
		requireCommits(t, writer, newPush(branch, 1, 0, branch))
	}
	time.Sleep(time.Second)
	return memory, writer
}
