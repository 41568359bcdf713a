package chaos

import (
	"context"
	"maps"
	"net/http"
	"slices"

	"github.com/veltrane/packlog/internal/dev/historycheck"
	"github.com/veltrane/packlog/internal/git/object"
)

// fork is a fork that its client has yet to verify.
type fork struct {
	repository Repository
	tips       map[string]*commit
}

// replaceFork verifies the client's fork, whose source has been compacted and
// pruned since, and makes a new one. A fork must be a snapshot of its source,
// so its refs are recorded as a listing of the source.
func (c *client) replaceFork(ctx context.Context, source Repository) {
	c.verifyAndDeleteFork(ctx)
	created := Repository{Name: c.generateName("fork")}
	tips, listed := c.recordListing(ctx, source, "", func(ctx context.Context, url string) (map[string]object.ID, error) {
		if err := c.callAPI(ctx, url, http.MethodPost, source.Name+"/fork", document{"name": created.Name}, nil); err != nil {
			return nil, err
		}
		return c.requestListing(ctx, url, created, group{})
	})
	if listed && len(tips) > 0 {
		c.fork = &fork{repository: created, tips: tips}
		c.fetchTips(ctx, source, tips, false)
	}
}

func (c *client) verifyAndDeleteFork(ctx context.Context) {
	if c.fork == nil {
		return
	}
	c.verifyFork(ctx, c.fork)
	c.recordAPIWrite(ctx, &historycheck.Operation{Kind: historycheck.KindDelete, Repository: c.fork.repository.Name}, http.MethodDelete, "", nil)
	c.fork = nil
}

// verifyFork requires the refs that the fork had when it was created, and all that they reach.
func (c *client) verifyFork(ctx context.Context, created *fork) {
	expected := make(map[string]string, len(created.tips))
	for ref, tip := range created.tips {
		expected[ref] = tip.id.String()
	}
	c.verifyRefs(ctx, created.repository, expected)
	c.fetchUntilAnswered(ctx, created.repository, slices.Collect(maps.Values(created.tips)))
}

// keepFinalFork leaves the client's fork to be verified after the last collection of its source.
func (c *client) keepFinalFork() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fork != nil {
		c.finalForks = append(c.finalForks, c.fork)
	}
}
