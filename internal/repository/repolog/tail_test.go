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
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const tailHead = 21

// readTrueTail returns the slots up to lastSlot as the log holds them.
func readTrueTail(t *testing.T, log *Log, lastSlot uint64) logTail {
	tail := logTail{lastSlot: lastSlot}
	for slot := lastSlot; slot > 0; slot-- {
		frame, err := log.readFrame(t.Context(), slot)
		require.NoError(t, err)
		tail.frames = append(tail.frames, frame)
	}
	return tail
}

func encodeEmptySlot(slot uint64) []byte { return (&repostate.Record{Slot: slot}).Encode() }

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
	keepTail := func(*logTail) {}
	for name, test := range map[string]struct {
		editTail       func(*logTail)
		hidesETags     bool
		roundTripCount int
	}{
		"at the head": {editTail: keepTail, roundTripCount: 1},
		"with a proposal that is not in the log yet": {roundTripCount: 1, editTail: func(tail *logTail) {
			tail.lastSlot, tail.frames = tailHead+1, slices.Insert(tail.frames, 0, encodeEmptySlot(tailHead+1))
		}},
		"behind the head":           {roundTripCount: 2, editTail: func(tail *logTail) { tail.lastSlot, tail.frames = tailHead-2, tail.frames[2:] }},
		"without ETags":             {editTail: keepTail, hidesETags: true, roundTripCount: 2},
		"too short":                 {roundTripCount: 2, editTail: func(tail *logTail) { tail.frames = tail.frames[:2] }},
		"with a damaged frame":      {roundTripCount: 2, editTail: func(tail *logTail) { tail.frames[1] = tail.frames[1][1:] }},
		"with a proposal that lost": {roundTripCount: 3, editTail: func(tail *logTail) { tail.frames[0] = encodeEmptySlot(tailHead) }},
		"from before a rollback": {roundTripCount: 3, editTail: func(tail *logTail) {
			for index := range tail.frames {
				tail.frames[index] = encodeEmptySlot(tailHead - uint64(index))
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory, writer := newHistory(t, tailHead)
				tail := readTrueTail(t, writer, tailHead)
				test.editTail(&tail)
				require.NoError(t, memory.Put(t.Context(), keys.GetTailKey(writer.name), objstore.NewBody(tail.encode(writer.name))))
				store := memory
				if test.hidesETags {
					store = withoutETags(memory)
				}

				log, recorder := openRecordedLog(t, store)
				log.ExpectPush()
				state := syncLog(t, log)

				assert.Equal(t, writer.getState().NewCheckpoint(0).Encode(), state.NewCheckpoint(0).Encode())
				assert.Equal(t, test.roundTripCount, recorder.GetStats().RoundTrips)
			})
		})
	}
}

func TestEveryPrefixOfATailIsATail(t *testing.T) {
	whole := logTail{lastSlot: 300, frames: [][]byte{[]byte("newest"), make([]byte, 200), []byte("oldest")}}
	encoded := whole.encode("acme/web")
	for length := range encoded {
		frames := decodeTail(encoded[:length], "acme/web").frames
		require.Less(t, len(frames), len(whole.frames))
		require.True(t, slices.EqualFunc(frames, whole.frames[:len(frames)], slices.Equal))
	}
	assert.Equal(t, whole, decodeTail(encoded, "acme/web"))
	assert.Empty(t, decodeTail(encoded, "acme/we").frames)
}

func TestOnlyABusyCombinerWritesTails(t *testing.T) {
	for name, test := range map[string]struct {
		isCombining, isRefused       bool
		decisionCount, expectedCount int
		writerID                     uint64
	}{
		"busy":                        {isCombining: true, decisionCount: minTailDecisionCount, expectedCount: 10},
		"moderate rate":               {isCombining: true, decisionCount: 1},
		"direct writes":               {decisionCount: minTailDecisionCount},
		"after another writer's slot": {isCombining: true, decisionCount: minTailDecisionCount, writerID: 1},
		"the store fails":             {isCombining: true, isRefused: true, decisionCount: minTailDecisionCount, expectedCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log, recorder := openRecordedLog(t, objstore.Intercept(objstore.NewMemory(),
					func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
						if test.isRefused {
							return objstore.Response{}, objstore.ErrThrottled
						}
						return send(ctx)
					}))
				for slot := range uint64(10) {
					record := &repostate.Record{Slot: slot + 1, Stamp: repostate.Stamp{Combining: test.isCombining, Time: repostate.NewTimestamp(time.Now())}, Decisions: make([]repostate.Decision, test.decisionCount)}
					record.WriterID = test.writerID
					log.tail.publishProposal(record, []byte("frame"))
					time.Sleep(2 * testLatency)
				}
				assert.Equal(t, test.expectedCount, recorder.GetStats().Counts[objstore.KindPut])
			})
		})
	}
}
