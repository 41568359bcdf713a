package repolog

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logreader"
	"github.com/veltrane/packlog/internal/repository/logstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const tailHead = 21

// readTrueTail returns the slots up to lastSlot as the log holds them.
func readTrueTail(t *testing.T, log *Log, lastSlot uint64) logstore.Tail {
	tail := logstore.Tail{LastSlot: lastSlot}
	for slot := lastSlot; slot > 0; slot-- {
		frame, err := log.Store.ReadFrame(t.Context(), slot)
		require.NoError(t, err)
		tail.Frames = append(tail.Frames, frame)
	}
	return tail
}

func encodeEmptySlot(slot uint64) []byte { return (&repostate.SlotRecord{Slot: slot}).Encode() }

func withoutETags(store objstore.Store) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
		response, err := send(ctx)
		for index := range response.Page.Objects {
			response.Page.Objects[index].ETag = "opaque"
		}
		return response, err
	})
}

func TestTailSavesARoundTripAndNeverChangesTheState(t *testing.T) {
	keepTail := func(*logstore.Tail) {}
	for name, test := range map[string]struct {
		editTail       func(*logstore.Tail)
		hidesETags     bool
		roundTripCount int
	}{
		"at the head": {editTail: keepTail, roundTripCount: 1},
		"with a proposal that is not in the log yet": {roundTripCount: 1, editTail: func(tail *logstore.Tail) {
			tail.LastSlot, tail.Frames = tailHead+1, slices.Insert(tail.Frames, 0, encodeEmptySlot(tailHead+1))
		}},
		"behind the head":                 {roundTripCount: 2, editTail: func(tail *logstore.Tail) { tail.LastSlot, tail.Frames = tailHead-2, tail.Frames[2:] }},
		"without ETags":                   {editTail: keepTail, hidesETags: true, roundTripCount: 2},
		"too short":                       {roundTripCount: 2, editTail: func(tail *logstore.Tail) { tail.Frames = tail.Frames[:2] }},
		"with a damaged frame":            {roundTripCount: 2, editTail: func(tail *logstore.Tail) { tail.Frames[1] = tail.Frames[1][1:] }},
		"with a frame of another history": {roundTripCount: 2, editTail: func(tail *logstore.Tail) { tail.Frames[2] = encodeEmptySlot(tailHead - 2) }},
		"with a proposal that lost":       {roundTripCount: 2, editTail: func(tail *logstore.Tail) { tail.Frames[0] = encodeEmptySlot(tailHead) }},
		"from before a rollback": {roundTripCount: 3, editTail: func(tail *logstore.Tail) {
			for index := range tail.Frames {
				tail.Frames[index] = encodeEmptySlot(tailHead - uint64(index))
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory, writer := newHistory(t, tailHead)
				tail := readTrueTail(t, writer, tailHead)
				test.editTail(&tail)
				require.NoError(t, memory.Put(t.Context(), keys.GetTailKey(testRepository), objstore.NewBody(tail.Encode(testRepository))))
				store := memory
				if test.hidesETags {
					store = withoutETags(memory)
				}

				log, recorder := openRecordedLog(t, store)
				log.Activity.ExpectPush()
				state := syncLog(t, log)

				assert.Equal(t, writer.Reader.GetState().NewCheckpoint(0).Encode(), state.NewCheckpoint(0).Encode())
				assert.Equal(t, test.roundTripCount, recorder.GetStats().RoundTrips)
			})
		})
	}
}

func TestColdWriterKeepsTheProvenSlotsOfTheTail(t *testing.T) {
	for foreignSlot, expectedFirstSlot := range map[uint64]uint64{0: 1, 5: 6} {
		synctest.Test(t, func(t *testing.T) {
			memory, writer := newHistory(t, tailHead)
			tail := readTrueTail(t, writer, tailHead)
			if foreignSlot > 0 {
				tail.Frames[tailHead-foreignSlot] = encodeEmptySlot(foreignSlot)
			}
			require.NoError(t, memory.Put(t.Context(), keys.GetTailKey(testRepository), objstore.NewBody(tail.Encode(testRepository))))
			cold, _ := openRecordedLog(t, memory)
			cold.Activity.ExpectPush()
			syncLog(t, cold)
			createBranches(t, cold, 101, 101)
			time.Sleep(time.Second)

			copies, err := cold.Store.ReadSlotCopies(t.Context())
			require.NoError(t, err)
			assert.Contains(t, copies, uint64(tailHead+1))
			assert.Len(t, copies, int(tailHead+2-expectedFirstSlot))
		})
	}
}

func TestEveryPrefixOfATailIsATail(t *testing.T) {
	whole := logstore.Tail{LastSlot: 300, Frames: [][]byte{[]byte("newest"), make([]byte, 200), []byte("oldest")}}
	encoded := whole.Encode("acme/web")
	for length := range encoded {
		frames := logstore.DecodeTail(encoded[:length], "acme/web").Frames
		require.Less(t, len(frames), len(whole.Frames))
		require.True(t, slices.EqualFunc(frames, whole.Frames[:len(frames)], slices.Equal))
	}
	assert.Equal(t, whole, logstore.DecodeTail(encoded, "acme/web"))
	assert.Empty(t, logstore.DecodeTail(encoded, "acme/we").Frames)
}

func TestOnlyALikelyWinnerOfASharedLogWritesTheTailBesideItsSlot(t *testing.T) {
	const previousWriterID, otherWriterID = 1, 2
	onsetPause := time.Duration(logreader.MinOnsetPause) * testLatency
	for name, test := range map[string]struct {
		stamp                   repostate.Stamp
		pause, viewAge          time.Duration
		profile                 objstore.Profile
		besideCount, totalCount int
	}{
		"a single writer":                    {stamp: repostate.Stamp{WriterID: previousWriterID}},
		"a combiner":                         {stamp: repostate.Stamp{WriterID: previousWriterID, Combining: true}, besideCount: 1, totalCount: 1},
		"another writer":                     {stamp: repostate.Stamp{WriterID: otherWriterID}, pause: onsetPause - testLatency, besideCount: 1, totalCount: 1},
		"a recent view":                      {stamp: repostate.Stamp{WriterID: otherWriterID}, viewAge: 2 * testLatency, besideCount: 1, totalCount: 1},
		"an old view":                        {stamp: repostate.Stamp{WriterID: otherWriterID}, viewAge: 2*testLatency + 1, totalCount: 1},
		"a takeover":                         {stamp: repostate.Stamp{WriterID: otherWriterID, IsTakeover: true}, totalCount: 1},
		"a possible onset":                   {stamp: repostate.Stamp{WriterID: otherWriterID}, pause: onsetPause, totalCount: 1},
		"within the sharing period":          {stamp: repostate.Stamp{WriterID: otherWriterID}, pause: logreader.SharingPeriod - time.Second, totalCount: 1},
		"after the sharing period":           {stamp: repostate.Stamp{WriterID: otherWriterID}, pause: logreader.SharingPeriod},
		"within the write interval of a key": {stamp: repostate.Stamp{WriterID: otherWriterID}, pause: 900 * time.Millisecond, profile: objstore.R2Profile},
		"after the write interval of a key":  {stamp: repostate.Stamp{WriterID: otherWriterID}, pause: time.Second, profile: objstore.R2Profile, besideCount: 1, totalCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log, recorder := openRecordedLog(t, objstore.WithProfile(objstore.NewMemory(), test.profile))
				log.prober.PublishRecord(&repostate.SlotRecord{Slot: 1, Stamp: repostate.Stamp{WriterID: previousWriterID, Time: repostate.NewTimestamp(time.Now())}}, 0)
				time.Sleep(test.pause)
				log.prober.ObserveHead(1, time.Now().Add(-test.viewAge))
				record := &repostate.SlotRecord{Slot: 2, Stamp: test.stamp, PredecessorHash: log.Reader.GetState().Hash}
				record.Decisions = repostate.DecisionList{{Operation: &repostate.Operation{Push: &repostate.Push{}}}}
				record.Time = repostate.NewTimestamp(time.Now())
				log.tail.publishProposal(record, record.Seal())
				time.Sleep(2 * testLatency)
				assert.Equal(t, test.besideCount, recorder.GetStats().Counts[objstore.KindPut])
				log.prober.PublishRecord(record, 0)
				time.Sleep(2 * testLatency)
				assert.Equal(t, test.totalCount, recorder.GetStats().Counts[objstore.KindPut])
			})
		})
	}
}

func TestFailedWriteOfTheTailPausesTheWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, recorder := openRecordedLog(t, objstore.Intercept(objstore.NewMemory(), func(context.Context, objstore.Request, objstore.Sender) (objstore.Response, error) {
			return objstore.Response{}, objstore.ErrThrottled
		}))
		for slot := range uint64(10) {
			log.tail.publishProposal(&repostate.SlotRecord{Slot: slot + 1, Stamp: repostate.Stamp{Combining: true}}, []byte("frame"))
			time.Sleep(2 * testLatency)
		}
		assert.Equal(t, 1, recorder.GetStats().Counts[objstore.KindPut])
	})
}

// sharedHistory is a log that two instances write in turn.
type sharedHistory struct {
	store   objstore.Store
	writers []*Log
	head    int
}

func newSharedHistory(t *testing.T, slotCount int) *sharedHistory {
	h := &sharedHistory{store: objstore.NewMemory()}
	for range 2 {
		writer, _ := openRecordedLog(t, h.store)
		h.writers = append(h.writers, writer)
	}
	h.appendSlots(t, slotCount)
	return h
}

func (h *sharedHistory) appendSlots(t *testing.T, slotCount int) {
	for range slotCount {
		h.head++
		createBranches(t, h.writers[h.head%2], h.head, h.head)
		time.Sleep(time.Second)
	}
}

func TestPushOnAReaderOfAnyAgeSyncsInOneRound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		history := newSharedHistory(t, 300) // From here on, checkpoints are deltas.
		warm, warmRecorder := openRecordedLog(t, history.store)
		for _, missedCount := range []int{0, 1, 5, 30, logstore.MaxTailSlotCount, logstore.MaxTailSlotCount + 30} {
			history.appendSlots(t, missedCount)
			cold, coldRecorder := openRecordedLog(t, history.store)
			warmRecorder.Reset()
			for log, recorder := range map[*Log]*storetest.Recorder{warm: warmRecorder, cold: coldRecorder} {
				log.Activity.ExpectPush()
				assert.Equal(t, history.head, syncLog(t, log).Refs.Len())
				assert.Equal(t, 1, recorder.GetStats().RoundTrips, "%d slots behind", missedCount)
				assert.LessOrEqual(t, len(recorder.GetStats().Requests), 4, "%d slots behind", missedCount)
			}
		}
	})
}

func TestFetchReadsADamagedSlotFromTheTail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := newSharedHistory(t, 6)
		require.NoError(t, history.store.Put(t.Context(), keys.GetSlotKey(testRepository, 3), objstore.NewBody([]byte("damaged"))))
		assert.Equal(t, 6, syncLog(t, openLog(t, history.store, Options{})).Refs.Len())
	})
}

func TestPushFindsAnAbsentLogInOneRound(t *testing.T) {
	for _, profile := range []objstore.Profile{objstore.AWSProfile, objstore.GenericProfile, objstore.MinIOProfile} {
		synctest.Test(t, func(t *testing.T) {
			log, recorder := openRecordedLog(t, objstore.WithProfile(objstore.NewMemory(), profile))
			log.Activity.ExpectPush()
			assert.Zero(t, syncLog(t, log).Slot)
			assert.Equal(t, 1, recorder.GetStats().RoundTrips, profile.Name)
		})
	}
}
