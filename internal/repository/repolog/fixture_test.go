package repolog

import (
	"context"
	"crypto/sha1"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	testRepository reponame.Name = "acme/app"
	testLatency                  = 50 * time.Millisecond
)

// unsyncedProfiles have MayLoseWrites.
var unsyncedProfiles = []objstore.Profile{
	objstore.CephProfile, objstore.GenericProfile, objstore.R2Profile, objstore.MinIOProfile, objstore.PatchedMinIOProfile, objstore.VersityProfile, objstore.UnknownProfile,
}

var testPackBytes = []byte("the log never reads these bytes")

// openLog returns a cold Log in a client of its own, as a new instance has.
func openLog(t *testing.T, store objstore.Store, options Options) *Log {
	t.Helper()
	options.Logger = slog.New(slog.DiscardHandler)
	client := NewClient(store, options)
	t.Cleanup(client.Close)
	return client.Open(testRepository)
}

// openRecordedLog is openLog behind a Recorder with testLatency.
func openRecordedLog(t *testing.T, store objstore.Store) (*Log, *storetest.Recorder) {
	t.Helper()
	recorder := storetest.NewRecorder(store, testLatency)
	return openLog(t, recorder, Options{}), recorder
}

func newID(label any) object.ID {
	hash := sha1.Sum(fmt.Append(nil, label)) //nolint:gosec // It only derives test IDs.
	return object.NewID(hash[:])
}

func newBranchUpdate(branch any, oldID, newID object.ID) repostate.RefUpdate {
	return repostate.RefUpdate{Name: fmt.Sprint("refs/heads/", branch), Old: oldID, New: newID}
}

func submitPush(ctx context.Context, log *Log, updates ...repostate.RefUpdate) (Result, error) {
	operation := repostate.Operation{
		Pack: &repostate.Pack{Size: int64(len(testPackBytes))},
		Push: &repostate.Push{Updates: updates},
	}
	return log.Submit(ctx, operation, objstore.NewBody(testPackBytes))
}

// createBranches pushes the branches first through last, one per slot.
func createBranches(t *testing.T, log *Log, first, last int) {
	t.Helper()
	for branch := first; branch <= last; branch++ {
		result, err := submitPush(t.Context(), log, newBranchUpdate(branch, object.ID{}, newID(branch)))
		require.NoError(t, err)
		require.True(t, result.Verdict.IsAccepted(), result.Verdict.Message)
	}
}

func syncLog(t *testing.T, log *Log) *repostate.State {
	t.Helper()
	state, err := log.ReadState(t.Context(), Fresh)
	require.NoError(t, err)
	return state
}

func listKeys(t *testing.T, store objstore.Store, prefix string) (keys []string) {
	t.Helper()
	for info, err := range objstore.ListAll(t.Context(), store, objstore.ListQuery{Prefix: prefix}) {
		require.NoError(t, err)
		keys = append(keys, info.Key)
	}
	return keys
}

// countDecisions returns the number of decisions in the log by the first ref that they update.
func countDecisions(t *testing.T, store objstore.Store) map[string]int {
	t.Helper()
	log, counts := openLog(t, store, Options{}), map[string]int{}
	for record, err := range log.History.ReadRecords(t.Context(), 1, syncLog(t, log).Slot) {
		require.NoError(t, err)
		for _, decision := range record.Decisions {
			if push := decision.Operation.Push; push != nil && decision.Verdict.Code != repostate.Fenced {
				counts[push.Updates[0].Name]++
			}
		}
	}
	return counts
}
