package burstmodel

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/tiphint"
)

var tipHintKey = keys.GetHintKey(repositoryName, keys.TipHint)

func TestColdPushValidatesInOneRoundTripUnlessTheHintIsUnusable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		settled := newCluster(t, 0)
		hint, err := settled.memory.Get(t.Context(), tipHintKey, objstore.Range{})
		require.NoError(t, err)
		header, err := tiphint.DecodeHeader(hint)
		require.NoError(t, err)
		flipByte := func(offset int) []byte {
			damaged := slices.Clone(hint)
			damaged[offset]++
			return damaged
		}
		for name, test := range map[string]struct {
			hint           []byte
			roundTripCount int
		}{
			"intact":          {hint, 1},
			"empty":           {nil, 2},
			"damaged header":  {flipByte(20), 2},
			"damaged block":   {flipByte(int(header.EntriesOffset) - 1), 2},
			"damaged entries": {slices.Concat(hint[:header.EntriesOffset], make([]byte, len(hint)-int(header.EntriesOffset))), 2},
			"truncated":       {hint[:tiphint.HeaderSize+100], 2},
		} {
			c := newCluster(t, 0)
			require.NoError(t, c.memory.Put(t.Context(), tipHintKey, objstore.NewBody(test.hint)))
			push, err := c.repository.NewAgent(1, name).CreateCommit(c.repository.GetHeadVersion())
			require.NoError(t, err)
			validation := c.sendPush(c.newNode(storetest.NewRecorder(c.memory, roundTrip), false), push.GetRequest("refs/heads/new", object.ID{}))
			assert.Equal(t, time.Duration(test.roundTripCount)*roundTrip, validation, name)
		}
	})
}

func TestHintThatIsStoredAfterADeletionIsRemoved(t *testing.T) {
	t.Parallel()
	policy := maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention}
	for name, runRecovery := range map[string]func(context.Context, *maintenance.Maintainer) error{
		"by its writer": nil,
		"by the next collection": func(ctx context.Context, maintainer *maintenance.Maintainer) error {
			_, err := maintainer.Collect(ctx, repositoryName, policy, maintenance.Observer{})
			return err
		},
		"by a later sweep": func(ctx context.Context, maintainer *maintenance.Maintainer) error {
			time.Sleep(policy.Grace + time.Minute)
			return maintainer.Sweep(ctx, policy, time.Minute)
		},
	} {
		crashesAfterPut := runRecovery != nil
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 0)
				require.NoError(t, c.memory.Delete(t.Context(), tipHintKey))
				writerContext, crash := context.WithCancel(t.Context())
				defer crash()
				wasStored := false
				writer := c.newNode(objstore.Intercept(c.memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					if request.Kind == objstore.KindPut && request.Key == tipHintKey {
						c.deleteRepository()
						wasStored = true
						if crashesAfterPut {
							defer crash()
						}
					}
					return send(ctx)
				}), false)

				_, err := writer.Maintainer.Collect(writerContext, repositoryName, policy, maintenance.Observer{})

				require.True(t, wasStored)
				require.Equal(t, crashesAfterPut, err != nil)
				if crashesAfterPut {
					_, err = c.memory.Get(t.Context(), tipHintKey, objstore.Range{})
					require.NoError(t, err, "the hint must exist after the crash")
					require.NoError(t, runRecovery(t.Context(), c.newNode(c.memory, false).Maintainer))
				}
				_, err = c.memory.Get(t.Context(), tipHintKey, objstore.Range{})
				assert.ErrorIs(t, err, objstore.ErrNotFound)
			})
		})
	}
}

// deleteRepository deletes the repository and all its objects.
func (c *cluster) deleteRepository() {
	deleter := c.newNode(c.memory, false)
	log := deleter.Repositories.Open(repositoryName).Log
	state, err := log.ReadState(c.t.Context(), repolog.Fresh)
	require.NoError(c.t, err)
	result, err := log.Submit(c.t.Context(), repostate.Operation{ValidatedAt: state.Slot, Delete: &repostate.Delete{}}, nil)
	require.NoError(c.t, err)
	require.True(c.t, result.Verdict.IsAccepted())
	_, err = deleter.Maintainer.Collect(c.t.Context(), repositoryName, maintenance.Policy{Exhaustive: true}, maintenance.Observer{})
	require.NoError(c.t, err)
}
