package bench

import (
	"context"
	"io"
	"math/rand/v2"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
)

const (
	pushToFetchOperation = "from push to fetch"
	// pushFetchSampleCount is the number of fetches of pushes that a run keeps for verification by git.
	pushFetchSampleCount = 20
)

var pushFetch = cloneKind{operation: "fetch of a push"}

// measurePush sends the prepared push and records it as operation. If the fixture fetches pushes, it then starts that fetch.
func (a *agent) measurePush(ctx context.Context, results *recorder, operation string, scheduledAt time.Time) error {
	f, commit := a.fixture, a.next.Commit
	pushClient, fetchClient := f.newPushAndFetchClients()
	pushContext, endHealthyPush := a.startHealthyPush(ctx, results, scheduledAt)
	err := a.push(withDueTime(pushContext, scheduledAt), pushClient)
	endHealthyPush(err)
	results.recordOperation(operation, scheduledAt, err)
	if err == nil && f.fetchesPushes {
		results.pendingOperations.Go(func() {
			measurePushFetch(results, scheduledAt, func() error { return a.fetchCommit(ctx, fetchClient, commit) })
		})
	}
	return err
}

// newPushAndFetchClients returns a client for one push, and a client that afterwards avoids the instance of that push.
func (f *fixture) newPushAndFetchClients() (pushClient, fetchClient *gitclient.Client) {
	urls, pushIndex := f.server.GetEndpoints().RequestURLs, 0
	pushClient = f.client.WithRouter(func() string {
		pushIndex = rand.IntN(len(urls))
		return urls[pushIndex]
	})
	return pushClient, f.client.WithRouter(func() string { return urls[pickOtherIndex(len(urls), pushIndex)] })
}

// measurePushFetch records fetch, which follows the push that was due at scheduledAt.
func measurePushFetch(results *recorder, scheduledAt time.Time, fetch func() error) {
	startedAt := time.Now()
	err := fetch()
	results.recordOperation(pushFetch.operation, startedAt, err)
	results.recordLatency(pushToFetchOperation, scheduledAt, err == nil)
}

// pickOtherIndex returns a random index below count, which differs from excludedIndex unless count is 1.
func pickOtherIndex(count, excludedIndex int) int {
	return (excludedIndex + 1 + rand.IntN(max(count-1, 1))) % count
}

// fetchCommit makes the requests of git fetch for the agent's branch, in a repository that has the parent of commit.
func (a *agent) fetchCommit(ctx context.Context, client *gitclient.Client, commit *repogen.Commit) error {
	f := a.fixture
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	if err := a.checkVisibility(ctx, client); err != nil {
		return err
	}
	request := gitclient.FetchRequest{Wants: []object.ID{commit.ID}, Haves: []object.ID{commit.Parent.ID}}
	isSample := !a.isTemporary && f.pushFetchCount.Add(1) <= pushFetchSampleCount
	return f.runFetch(packSample{kind: pushFetch, haves: request.Haves}, isSample, func(output io.Writer) (gitclient.CloneResult, error) {
		request.Output = output
		result, err := client.Fetch(ctx, f.name, request)
		if err == nil {
			err = checkObjectCount(result.ObjectCount, commit.Counts.Full-commit.Parent.Counts.Full)
		}
		return gitclient.CloneResult{Wants: request.Wants, FetchResult: result}, err
	})
}
