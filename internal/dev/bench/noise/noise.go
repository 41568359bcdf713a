// Package noise implements the loads with which one tenant could exhaust an instance.
package noise

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/veltrane/packlog/internal/dev/gitclient"
)

// Load is one kind of traffic.
type Load struct {
	Name string
	// Prepare stores the repositories that the traffic needs.
	Prepare func(context.Context, *Tenant) (Traffic, error)
}

// Traffic is ClientCount clients that arrive within Spread.
type Traffic struct {
	ClientCount int
	Spread      time.Duration
	// RunClient sends one request and checks its answer. It may be called any number of times for one index.
	RunClient func(ctx context.Context, index int) error
}

// Loads holds every load.
var Loads = []Load{
	{"clone-storm", prepareCloneStorm},
	{"stalled-pushes", prepareStalledPushes},
	{"many-refs-clones", prepareManyRefsClones},
	{"large-file-pushes", prepareLargeFilePushes},
	{"large-file-clones", prepareLargeFileClones},
	{"api-commits", prepareAPICommits},
	{"slow-api-reads", prepareSlowAPIReads},
}

// Tenant is the namespace that sends one load to one instance.
type Tenant struct {
	Client         *gitclient.Client
	URL, Namespace string
	Seed           uint64
	// Scale multiplies every count and size.
	Scale float64
	// SlowDuration is how long a slow client stays slow. It then completes its request at full speed.
	SlowDuration time.Duration
	// Settle compacts a repository.
	Settle func(ctx context.Context, repository string) error
}

func (t *Tenant) applyScale(value int) int { return max(int(float64(value)*t.Scale), 1) }

func (t *Tenant) getRepositoryName(index int) string { return fmt.Sprintf("%s/%d", t.Namespace, index) }

// importRepository keeps a repository that an earlier run has stored.
func (t *Tenant) importRepository(ctx context.Context, index int, request gitclient.PushRequest) error {
	name := t.getRepositoryName(index)
	if refs, err := t.Client.GetAdvertisedRefs(ctx, name, request.Updates[0].Name); err != nil || len(refs) > 0 {
		return err
	}
	if result := t.Client.SendPush(ctx, name, request); result.Err != nil {
		return fmt.Errorf("import %s: %w", name, result.Err)
	}
	return t.Settle(ctx, name)
}

// sendRequest copies the body of a successful response to output.
func (t *Tenant) sendRequest(ctx context.Context, method, path, contentType string, body io.Reader, output io.Writer) error {
	header := http.Header{"Content-Type": {contentType}, "Connection": {"close"}} // The instance restarts between runs.
	return t.Client.WithURL(t.URL).SendHTTP(ctx, method, path, header, body, output)
}

func (t *Tenant) callAPI(ctx context.Context, method string, repositoryIndex int, endpoint string, body io.Reader, output io.Writer) error {
	return t.sendRequest(ctx, method, gitclient.RepositoriesPath+t.getRepositoryName(repositoryIndex)+endpoint, "application/json", body, output)
}

// slowWriter discards bytesPerSecond until it has slept for remaining.
type slowWriter struct {
	bytesPerSecond int
	remaining      time.Duration
}

func (w *slowWriter) Write(data []byte) (int, error) {
	delay := min(time.Duration(len(data))*time.Second/time.Duration(w.bytesPerSecond), w.remaining)
	w.remaining -= delay
	time.Sleep(delay)
	return len(data), nil
}
