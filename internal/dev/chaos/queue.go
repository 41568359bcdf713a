package chaos

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/dev/historycheck"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/logevent"
)

const (
	queuedSourceCount = 3
	// brokenPath is the file of the source that fails CI.
	brokenPath = "broken"
)

// queueModel is a repository with a merge queue, whose only client is also its CI.
type queueModel struct {
	*keyedModel
	// hasPassed holds the result of each tested candidate.
	hasPassed map[string]bool
}

// runQueues lands sources through a merge queue, in one repository after another.
func (c *client) runQueues(ctx context.Context, stop <-chan struct{}) {
	for isRunning(ctx, stop) {
		model := &queueModel{keyedModel: &keyedModel{name: c.generateName("queue"), refs: map[string]string{}}, hasPassed: map[string]bool{}}
		if c.runQueue(ctx, model) {
			c.mutex.Lock()
			c.finalKeyedModels = append(c.finalKeyedModels, model.keyedModel)
			c.mutex.Unlock()
		}
	}
}

// runQueue reports whether every answer was valid, as do the other methods in this file.
func (c *client) runQueue(ctx context.Context, model *queueModel) bool {
	rule := document{"pattern": lifecycleRef, "required_checks": []string{"ci"}, "merge_queue": true}
	isValid := c.pushWithKey(ctx, model.keyedModel, lifecycleRef) && c.callWithKey(ctx, model, http.MethodPatch, "", document{"ref_rules": []document{rule}}, nil)
	paths := make([]string, queuedSourceCount)
	paths[c.random.IntN(len(paths))] = brokenPath
	for index := 0; isValid && index < len(paths); index++ {
		paths[index] = cmp.Or(paths[index], fmt.Sprint("source", index))
		isValid = c.queueSource(ctx, model, paths[index])
	}
	if !isValid || !c.testCandidates(ctx, model) {
		return false
	}
	return c.recordUntilAnswered(ctx, historycheck.KindCompareState, model.name, func(ctx context.Context, url string) error {
		return c.compareQueueEvents(ctx, url, model, paths)
	}) && c.verifyKeyedRefs(ctx, model.keyedModel)
}

func (c *client) callWithKey(ctx context.Context, model *queueModel, method, path string, body document, answer any) bool {
	return c.applyKeyedWrite(ctx, model.keyedModel, newKeyedWrite(historycheck.KindKeyedWrite, func(ctx context.Context, git *gitclient.Client) (string, error) {
		return "", git.CallAPI(ctx, method, model.name+path, body, answer)
	}))
}

// queueSource creates and queues a branch that adds the file of its name. Only a broken one outlasts its entry.
func (c *client) queueSource(ctx context.Context, model *queueModel, branch string) bool {
	var answer struct{ Commit struct{ ID string } }
	isValid := c.callWithKey(ctx, model, http.MethodPost, "/commits", document{
		"ref": branch, "old": "", "parents": []string{model.refs[lifecycleRef]}, "message": "Add a file", "changes": []document{{"path": branch, "content": model.name}},
	}, &answer)
	if branch == brokenPath {
		model.refs["refs/heads/"+branch] = answer.Commit.ID
	}
	method := []string{"merge", "squash", "rebase"}[c.random.IntN(3)]
	return isValid && c.callWithKey(ctx, model, http.MethodPost, "/queue", document{"ref": lifecycleRef, "source": branch, "method": method, "delete_source": true}, nil)
}

// testCandidates reports the result of each candidate, the last one first, until the queue is empty.
func (c *client) testCandidates(ctx context.Context, model *queueModel) bool {
	const pollInterval = 200 * time.Millisecond
	for ; ; ctxtime.Sleep(ctx, pollInterval) {
		var listing struct{ Entries []logevent.QueueEntry }
		if isValid := c.readDocument(ctx, model, "/queue", &listing); !isValid || len(listing.Entries) == 0 {
			return isValid
		}
		for _, entry := range slices.Backward(listing.Entries) {
			if _, isTested := model.hasPassed[entry.Candidate]; entry.State == "testing" && !isTested && !c.testCandidate(ctx, model, entry.Candidate) {
				return false
			}
		}
	}
}

func (c *client) testCandidate(ctx context.Context, model *queueModel, candidate string) bool {
	var tree struct{ Entries []struct{ Path string } }
	if !c.readDocument(ctx, model, "/tree?revision="+candidate, &tree) {
		return false
	}
	state := "failure"
	if model.hasPassed[candidate] = !slices.Contains(tree.Entries, struct{ Path string }{brokenPath}); model.hasPassed[candidate] {
		state = "success"
	}
	return c.callWithKey(ctx, model, http.MethodPost, "/checks", document{"commit": candidate, "name": "ci", "state": state}, nil)
}

func (c *client) readDocument(ctx context.Context, model *queueModel, path string, answer any) bool {
	return c.recordUntilAnswered(ctx, historycheck.KindCompareState, model.name, func(ctx context.Context, url string) error {
		return c.callAPI(ctx, url, http.MethodGet, model.name+path, nil, answer)
	})
}

// compareQueueEvents requires that every later value of the branch has passed, and that each of sources
// has ended once, in order, and failed only if it is broken. It records the last value in model.
func (c *client) compareQueueEvents(ctx context.Context, url string, model *queueModel, sources []string) error {
	var page struct{ Events []logevent.Event }
	if err := c.callAPI(ctx, url, http.MethodGet, model.name+"/events?limit=1000", nil, &page); err != nil {
		return err
	}
	var outcomes, expectedOutcomes []string
	for index, event := range page.Events {
		for _, update := range event.Updates {
			if update.Ref != lifecycleRef || index == 0 {
				continue
			}
			if model.refs[lifecycleRef] = update.New; !model.hasPassed[update.New] {
				return fmt.Errorf("%w: slot %d moved the branch to %s, which CI has not passed", errModelMismatch, event.Slot, update.New)
			}
		}
		for _, entry := range event.Queue {
			if entry.State != "queued" && entry.State != "testing" {
				outcomes = append(outcomes, entry.Source+" "+entry.State)
			}
		}
	}
	for _, source := range sources {
		state := "merged"
		if source == brokenPath {
			state = "failed"
		}
		expectedOutcomes = append(expectedOutcomes, source+" "+state)
	}
	if !slices.Equal(outcomes, expectedOutcomes) {
		return fmt.Errorf("%w: the outcomes are %q, expected %q", errModelMismatch, outcomes, expectedOutcomes)
	}
	return nil
}
