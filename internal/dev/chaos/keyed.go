package chaos

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/dev/historycheck"
	"github.com/veltrane/packlog/internal/git/object"
)

const (
	maxKeyedRoundCount = 8
	maxMergeCount      = 4
	copiesPerRound     = 3
	// maxCopyAge leaves a copy time to be served within the 10 minutes for which its key lasts.
	maxCopyAge = 5 * time.Minute
)

// keyedModel is the state of a repository that one client changes, with an idempotency key on every write.
type keyedModel struct {
	name string
	// refs holds object IDs in hexadecimal.
	refs   map[string]string
	writes []*keyedWrite
}

// keyedWrite is a request of which any number of copies may be sent.
type keyedWrite struct {
	kind historycheck.Kind
	// send returns the ID of the commit that the answer names, if any.
	send      func(ctx context.Context, git *gitclient.Client) (id string, err error)
	key       string
	createdAt time.Time
	// id is the result of the first successful send.
	id string
}

// runKeyedWrites creates branches, merges them concurrently, and undoes both. It then sends copies of
// earlier requests, any of which would change a ref again if its key were not recognized.
func (c *client) runKeyedWrites(ctx context.Context, stop <-chan struct{}) {
	for isRunning(ctx, stop) {
		model := &keyedModel{name: c.generateName("keyed"), refs: map[string]string{}}
		isValid := c.pushWithKey(ctx, model, lifecycleRef)
		for round := 0; isValid && round < maxKeyedRoundCount && (round == 0 || isRunning(ctx, stop)); round++ {
			isValid = c.runKeyedRound(ctx, model) && c.sendCopies(ctx, model) && c.verifyKeyedRefs(ctx, model)
		}
		if isValid {
			c.mutex.Lock()
			c.finalKeyedModels = append(c.finalKeyedModels, model)
			c.mutex.Unlock()
		}
	}
}

// runKeyedRound reports whether every answer was valid, as do the other methods in this file.
func (c *client) runKeyedRound(ctx context.Context, model *keyedModel) bool {
	branches, isValid := c.createSources(ctx, model)
	var deletions []document
	for _, branch := range branches {
		deletions = append(deletions, document{"path": branch, "delete": true})
	}
	return isValid && c.pushWithKey(ctx, model, "refs/heads/pushed") && c.mergeConcurrently(ctx, model, branches) &&
		c.commitWithKey(ctx, model, lifecycleRef, deletions) && c.deleteBranches(ctx, model)
}

func newKeyedWrite(kind historycheck.Kind, send func(context.Context, *gitclient.Client) (string, error)) *keyedWrite {
	return &keyedWrite{kind: kind, send: send, key: rand.Text(), createdAt: time.Now()}
}

func (m *keyedModel) addWrite(kind historycheck.Kind, send func(context.Context, *gitclient.Client) (string, error)) *keyedWrite {
	write := newKeyedWrite(kind, send)
	m.writes = append(m.writes, write)
	return write
}

// applyKeyedWrite repeats write until it has an answer, which must be a success even if an earlier attempt was applied.
func (c *client) applyKeyedWrite(ctx context.Context, model *keyedModel, write *keyedWrite) bool {
	const maxAbandonDelay = 400 * time.Millisecond
	abandons := c.isDrawn(30)
	return c.recordUntilAnswered(ctx, write.kind, model.name, func(ctx context.Context, url string) error {
		send := func(ctx context.Context) (err error) {
			write.id, err = write.send(ctx, c.git.WithURL(url).WithIdempotencyKey(write.key))
			return err
		}
		if !abandons {
			return send(ctx)
		}
		abandons = false
		return c.sendAndAbandon(ctx, maxAbandonDelay, send)
	})
}

func sendCommit(ctx context.Context, git *gitclient.Client, name, ref, oldID string, changes []document) (id string, err error) {
	var answer struct{ Commit struct{ ID string } }
	err = git.CallAPI(ctx, http.MethodPost, name+"/commits", document{"ref": ref, "old": oldID, "message": "Change files", "changes": changes}, &answer)
	return answer.Commit.ID, err
}

func (c *client) commitWithKey(ctx context.Context, model *keyedModel, ref string, changes []document) bool {
	oldID := model.refs[ref]
	write := model.addWrite(historycheck.KindKeyedWrite, func(ctx context.Context, git *gitclient.Client) (string, error) {
		return sendCommit(ctx, git, model.name, ref, oldID, changes)
	})
	isValid := c.applyKeyedWrite(ctx, model, write)
	model.refs[ref] = write.id
	return isValid
}

func (c *client) pushWithKey(ctx context.Context, model *keyedModel, ref string) bool {
	var request pushRequest
	created := c.commits.createCommit(&request.pack)
	request.addUpdate(ref, nil, created)
	body := gitclient.PushRequest{Updates: request.commands, Pack: request.pack.encodePack()}
	model.refs[ref] = created.id.String()
	return c.applyKeyedWrite(ctx, model, model.addWrite(historycheck.KindKeyedWrite, func(ctx context.Context, git *gitclient.Client) (string, error) {
		return "", expectAcceptance(git.SendPush(ctx, model.name, body))
	}))
}

// deleteBranches leaves only lifecycleRef.
func (c *client) deleteBranches(ctx context.Context, model *keyedModel) bool {
	var updates []document
	for ref, id := range model.refs {
		if ref != lifecycleRef {
			updates = append(updates, document{"ref": ref, "old": id, "new": ""})
			delete(model.refs, ref)
		}
	}
	return c.applyKeyedWrite(ctx, model, model.addWrite(historycheck.KindKeyedWrite, func(ctx context.Context, git *gitclient.Client) (string, error) {
		return "", git.CallAPI(ctx, http.MethodPost, model.name+"/refs", document{"updates": updates}, nil)
	}))
}

// mergeConcurrently merges each of branches, which adds a file of its name, in a call of its own.
func (c *client) mergeConcurrently(ctx context.Context, model *keyedModel, branches []string) bool {
	var calls sync.WaitGroup
	ids, methods := make([]string, len(branches)), []string{"merge", "squash", "rebase"}
	if len(branches) == 1 {
		methods = []string{"fast_forward"}
	}
	for index, branch := range branches {
		body := document{"ref": lifecycleRef, "sources": []string{branch}, "method": methods[c.random.IntN(len(methods))]}
		if c.isDrawn(50) {
			body["sources"] = []string{model.refs["refs/heads/"+branch]}
		} else if c.isDrawn(60) {
			body["delete_sources"] = true
			delete(model.refs, "refs/heads/"+branch)
		}
		write := model.addWrite(historycheck.KindMerge, func(ctx context.Context, git *gitclient.Client) (string, error) {
			return sendMerge(ctx, c.withAgentToken(git), model.name, body)
		})
		caller := c.newClient(c.random.Int())
		calls.Go(func() {
			if caller.applyKeyedWrite(ctx, model, write) {
				ids[index] = write.id
			}
		})
	}
	calls.Wait()
	return !slices.Contains(ids, "") && c.recordUntilAnswered(ctx, historycheck.KindCompareState, model.name, func(ctx context.Context, url string) error {
		return c.compareMergedTree(ctx, url, model, branches, ids)
	})
}

func sendMerge(ctx context.Context, git *gitclient.Client, name string, body document) (id string, err error) {
	var answer struct{ Results []struct{ Status, ID string } }
	if err := git.CallAPI(ctx, http.MethodPost, name+"/merges", body, &answer); err != nil {
		return "", err
	}
	if len(answer.Results) != 1 || answer.Results[0].Status != "merged" {
		return "", fmt.Errorf("%w: the results are %v, expected one with the status merged", errModelMismatch, answer.Results)
	}
	return answer.Results[0].ID, nil
}

// compareMergedTree requires that the branch is at one of the merges' ids and has the files of all, and records its value in model.
func (c *client) compareMergedTree(ctx context.Context, url string, model *keyedModel, branches, ids []string) error {
	var page struct {
		Commit  string
		Entries []struct{ Path string }
	}
	if err := c.callAPI(ctx, url, http.MethodGet, model.name+"/tree?revision="+lifecycleRef, nil, &page); err != nil {
		return err
	}
	var paths []string
	for _, entry := range page.Entries {
		paths = append(paths, entry.Path)
	}
	if expected := append([]string{"file"}, branches...); !slices.Equal(paths, expected) || !slices.Contains(ids, page.Commit) {
		return fmt.Errorf("%w: the branch is at %q with the files %q, expected one of %q with %q", errModelMismatch, page.Commit, paths, ids, expected)
	}
	model.refs[lifecycleRef] = page.Commit
	return nil
}

// sendCopies requires the first answer again or, since the refs have changed, an unknown outcome. The answer to a merge stays valid.
func (c *client) sendCopies(ctx context.Context, model *keyedModel) bool {
	for range copiesPerRound {
		write := model.writes[c.random.IntN(len(model.writes))]
		isValid := c.recordUntilAnswered(ctx, historycheck.KindCopy, model.name, func(ctx context.Context, url string) error {
			if time.Since(write.createdAt) > maxCopyAge {
				return nil
			}
			id, err := write.send(ctx, c.git.WithURL(url).WithIdempotencyKey(write.key))
			switch {
			case err == nil && id != write.id:
				return fmt.Errorf("%w: the copy of a %s got the commit %q, expected %q", errModelMismatch, write.kind, id, write.id)
			case err != nil && write.kind != historycheck.KindMerge && isUnknownOutcome(err):
				return nil
			}
			return err
		})
		if !isValid {
			return false
		}
	}
	return true
}

func isUnknownOutcome(err error) bool {
	return hasStatus(err, http.StatusGatewayTimeout) || !errors.Is(err, errPushRejected) && strings.Contains(err.Error(), "outcome of this push is unknown")
}

func (c *client) verifyKeyedRefs(ctx context.Context, model *keyedModel) bool {
	return c.verifyRefs(ctx, Repository{Name: model.name}, model.refs)
}

// verifyRefs requires that repository has exactly the expected refs, with object IDs in hexadecimal.
func (c *client) verifyRefs(ctx context.Context, repository Repository, expected map[string]string) bool {
	return c.recordUntilAnswered(ctx, historycheck.KindCompareState, repository.Name, func(ctx context.Context, url string) error {
		ids, err := c.requestListing(ctx, url, repository, group{})
		if err == nil && !maps.EqualFunc(ids, expected, func(id object.ID, text string) bool { return id.String() == text }) {
			return fmt.Errorf("%w: the refs are %v, expected %v", errModelMismatch, ids, expected)
		}
		return err
	})
}
