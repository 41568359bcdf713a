package burstmodel

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/objstore"
)

func TestUnreadableHintDelaysNoPushAndIsReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 0)
		var isReplaced atomic.Bool
		store := new(objstore.Retrier).Wrap(objstore.Intercept(c.memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Key == tipHintKey && request.Kind == objstore.KindPut {
				isReplaced.Store(true)
			}
			if request.Key == tipHintKey && request.Kind == objstore.KindGet && !isReplaced.Load() {
				return objstore.Response{}, objstore.ErrServerFailure
			}
			return send(ctx)
		}))
		push, err := c.repository.NewAgent(1, "agent").CreateCommit(c.repository.GetHeadVersion())
		require.NoError(t, err)
		start := time.Now()
		c.sendPush(c.newNode(store, false), push.GetRequest("refs/heads/new", object.ID{}))
		assert.Less(t, time.Since(start), time.Second)

		policy := maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention}
		_, err = c.newNode(store, false).Maintainer.Collect(t.Context(), repositoryName, policy, maintenance.Observer{})
		require.NoError(t, err)
		assert.True(t, isReplaced.Load())
	})
}
