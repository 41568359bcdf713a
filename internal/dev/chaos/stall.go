package chaos

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/repository/keys"
)

const (
	// maxStalledChangeCount is how many further changes a stall may outlast.
	maxStalledChangeCount = 3
	// resumeTimeout bounds the wait for an answer during a stall, since the instance may have another fault.
	resumeTimeout = 3 * time.Second
	// maintenanceActor is in every upload that no client has requested.
	maintenanceActor = "maintenance"
)

var errStalled = errors.New("the attempt is stalled at one of its store writes")

// stall holds the writes of one instance to the names of one model, while the client
// goes on through other instances. It stops an attempt, or the background work that follows it.
type stall struct {
	url                  string
	remainingChangeCount int
	release, cancel      context.CancelFunc
	// answered is closed after err is set.
	answered chan struct{}
	err      error
	// unfinished is the stalled change if the client has gone on without repeating it.
	unfinished *change
}

func (c *client) canStall() bool {
	return c.stall == nil && c.options.Cluster != nil && len(c.options.URLs) > 1
}

// sendStalled sends next to url, and returns its answer or errStalled. Some stalled
// attempts are canceled, like those of a killed instance, and the others resume in endStall.
func (c *client) sendStalled(ctx context.Context, url string, model *repositoryModel, next change) error {
	instances := c.options.Cluster.Instances
	instance := instances[slices.IndexFunc(instances, func(instance *devcluster.Instance) bool { return instance.URL == url })]
	stallContext, release := context.WithCancel(context.WithoutCancel(ctx))
	// Before its first upload a request has observed nothing, and may be applied to any later state.
	reached, err := c.options.Cluster.Proxy.StartStall(stallContext, faultproxy.Stall{
		Client: instance.Name, KeySubstring: model.namePrefix, StartPrefix: keys.UploadsRoot, IgnoredContent: maintenanceActor,
		AppliedCount: c.random.Int64N(2 + next.laterWriteCount),
	})
	if err != nil {
		release()
		return err
	}
	attemptContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	started := &stall{url: url, remainingChangeCount: 1 + c.random.IntN(maxStalledChangeCount), release: release, cancel: cancel, answered: make(chan struct{})}
	c.stall = started
	go func() {
		defer close(started.answered)
		started.err = next.send(attemptContext, url)
	}()
	select {
	case <-started.answered:
		return started.err
	case <-ctx.Done():
		cancel()
		return ctx.Err()
	case <-reached:
		// Until its instance has read a fresh state, a push may apply to any state for as long as its client waits.
		if c.isDrawn(30) || !c.readFreshState(ctx, url, model.name) {
			cancel()
		}
		return errStalled
	}
}

func (c *client) readFreshState(ctx context.Context, url, name string) (isRead bool) {
	ctx, cancel := context.WithTimeout(ctx, resumeTimeout)
	defer cancel()
	return c.callAPI(ctx, url, http.MethodGet, name, nil, nil) == nil
}

// advanceStall counts one change, and ends the stall after its last.
func (c *client) advanceStall(ctx context.Context) {
	if c.stall != nil && c.stall.remainingChangeCount > 0 {
		c.stall.remainingChangeCount--
	} else {
		c.endStall(ctx)
	}
}

// endStall lets the stalled work resume. Whatever it is answered, it must not change the model.
func (c *client) endStall(ctx context.Context) {
	ended := c.stall
	if ended == nil {
		return
	}
	if ended.unfinished != nil {
		repeatContext, cancel := context.WithTimeout(ctx, resumeTimeout)
		_ = ended.unfinished.send(repeatContext, c.options.URLs[c.pickInstance()])
		cancel()
	}
	ended.release()
	select {
	case <-ended.answered:
	case <-time.After(resumeTimeout):
	}
	ended.cancel()
	c.stall = nil
}

func (c *client) isStalled(url string) bool { return c.stall != nil && c.stall.url == url }
