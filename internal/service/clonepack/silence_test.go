package clonepack_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/clonepack"
)

// A balancer's idle timeout needs to exceed only the keepalive interval, and the response has not started during the wait.
func TestCloneWaitsLessThanAKeepaliveIntervalForAStoppedWriter(t *testing.T) {
	var violation error
	runOnServer(t, func(t *testing.T, s *server) {
		writer := startServer(t, s.store)
		pause := writer.PauseBefore(func(request objstore.Request) bool {
			return request.Kind == objstore.KindPut && strings.HasSuffix(request.Key, ".pack")
		})
		var writing sync.WaitGroup
		defer writing.Wait()
		defer pause.Resume()
		writing.Go(func() { writer.createDemand(secretCommit) })
		<-pause.Reached

		state := *s.Sync(project) // The wait grows with the size of the repository.
		largePack := *state.Packs[0]
		largePack.Size = 1 << 30
		state.Packs = slices.Concat([]*repostate.Pack{&largePack}, state.Packs[1:])
		startedAt := time.Now()
		s.packs.FindOffer(t.Context(), clonepack.Clone{
			Repository: s.Open(project), State: &state, Commits: []object.ID{secretCommit.ID}, Schemes: []string{"https"},
			Sleep: func(ctx context.Context, duration time.Duration) error {
				ctxtime.Sleep(ctx, duration)
				return ctx.Err()
			},
		})
		if waitTime := time.Since(startedAt); waitTime > protocol.DefaultKeepaliveInterval {
			violation = fmt.Errorf("the clone was silent for %s", waitTime)
		}
	})
	knownbug.ExpectFailure(t, violation, "was silent for")
}
