package repolog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// newOverwritingStore returns a store that ignores every condition, and whose listings identify it.
func newOverwritingStore(memory objstore.Store) objstore.Store {
	return storetest.NewRecorder(storetest.IgnoreWriteConditions(objstore.WithProfile(memory, objstore.VersityProfile)), testLatency)
}

// racePushes starts a second push startDelay after the first, and delays its
// upload by uploadDelay. It returns the acknowledged branches that the log lacks.
func racePushes(t *testing.T, startDelay, uploadDelay time.Duration) (lostBranches []string) {
	memory, _ := newHistory(t, 1)
	delaying := interceptOnce(newOverwritingStore(memory), objstore.KindPut, func(send func() error) error {
		time.Sleep(uploadDelay)
		return send()
	})
	logs := map[string]*Log{"first": openLog(t, newOverwritingStore(memory), Options{Strategy: logwriter.Group}), "second": openLog(t, delaying, Options{Strategy: logwriter.Group})}
	syncLog(t, logs["first"])
	syncLog(t, logs["second"])
	acknowledged := make(chan string, len(logs))
	pushBranch := func(branch string) {
		if _, err := submitPush(t.Context(), logs[branch], newBranchUpdate(branch, object.ID{}, newID(branch))); err != nil {
			assert.ErrorIs(t, err, ErrOutcomeUnknown)
			branch = ""
		}
		acknowledged <- branch
	}
	go pushBranch("first")
	time.Sleep(startDelay)
	pushBranch("second")
	branches := []string{<-acknowledged, <-acknowledged}
	require.NotEqual(t, []string{"", ""}, branches)
	for _, branch := range branches {
		if branch != "" && countDecisions(t, memory)["refs/heads/"+branch] == 0 {
			lostBranches = append(lostBranches, branch)
		}
	}
	return lostBranches
}

func TestRaceOnAStoreThatIgnoresConditionsLosesNoAcknowledgedPush(t *testing.T) {
	for _, uploadDelay := range []time.Duration{0, 6 * testLatency} {
		for startDelay := time.Millisecond; startDelay < 6*testLatency; startDelay += 13 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				assert.Empty(t, racePushes(t, startDelay+time.Microsecond, uploadDelay), "start delay %s, upload delay %s", startDelay, uploadDelay)
			})
		}
	}
}

func TestWriterThatOverwritesAnAppliedSlotDoesNotBuildOnIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, competitor := newHistory(t, 1)
		var log *Log
		log = openLog(t, interceptOnce(newOverwritingStore(memory), objstore.KindCreate, func(send func() error) error {
			record := competitor.Reader.GetState().MustViewRefs().Decide(nil, repostate.Stamp{WriterID: 1, Time: repostate.NewTimestamp(time.Now())})
			assert.NoError(t, memory.Create(t.Context(), keys.GetSlotKey(testRepository, 2), record.Seal()))
			time.AfterFunc(testLatency-time.Millisecond, func() { log.prober.PublishRecord(record, 0) }) // The reply to an earlier read.
			return send()
		}), Options{})
		_, err := submitPush(t.Context(), log, newBranchUpdate(2, object.ID{}, newID(2)))
		require.ErrorIs(t, err, ErrOutcomeUnknown)
		require.Equal(t, 2, syncLog(t, openLog(t, memory, Options{})).Refs.Len())
	})
}
