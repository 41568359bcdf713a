package chaos

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/dev/historycheck"
)

// lifecycleRef is the only ref of a lifecycle client's repository.
const lifecycleRef = "refs/heads/main"

var errModelMismatch = errors.New("the answer contradicts the confirmed changes")

// repositoryModel is the exact state of a repository that only one client changes.
type repositoryModel struct {
	contents
	name, formerName string
	isDeleted        bool
	// snapshots holds the verified states since the last rename or repository restore.
	snapshots []snapshot
}

type contents struct {
	tip          *commit
	largeObjects [][]byte
}

type snapshot struct {
	contents
	slot uint64
}

// verifyModel reads all of a repository, each part from any instance, and reports whether it matches model.
func (c *client) verifyModel(ctx context.Context, model *repositoryModel) bool {
	matches := true
	compare := func(send func(ctx context.Context, url string) error) {
		matches = matches && c.recordUntilAnswered(ctx, historycheck.KindCompareState, model.name, send)
	}
	compare(func(ctx context.Context, url string) error { return c.compareRefs(ctx, url, model) })
	for _, content := range model.largeObjects {
		compare(func(ctx context.Context, url string) error { return c.compareLargeObject(ctx, url, model, content) })
	}
	if model.formerName != "" {
		compare(func(ctx context.Context, url string) error {
			return expectStatus(c.callAPI(ctx, url, http.MethodGet, model.formerName, nil, nil), http.StatusConflict)
		})
	}
	if !model.isDeleted {
		compare(func(ctx context.Context, url string) error { return c.compareCommits(ctx, url, model) })
	}
	return matches
}

// compareRefs adds a snapshot to model if the refs match.
func (c *client) compareRefs(ctx context.Context, url string, model *repositoryModel) error {
	var page struct {
		Refs []struct{ Name, ID string }
		Slot uint64
	}
	err := c.callAPI(ctx, url, http.MethodGet, model.name+"/refs", nil, &page)
	switch {
	case model.isDeleted:
		return expectStatus(err, http.StatusNotFound)
	case err != nil:
		return err
	case len(page.Refs) != 1 || page.Refs[0].Name != lifecycleRef || page.Refs[0].ID != model.tip.id.String():
		return fmt.Errorf("%w: slot %d has the refs %v, expected %s at %s", errModelMismatch, page.Slot, page.Refs, lifecycleRef, model.tip.id)
	}
	model.snapshots = append(model.snapshots, snapshot{model.contents, page.Slot})
	return nil
}

func (c *client) compareCommits(ctx context.Context, url string, model *repositoryModel) error {
	var data bytes.Buffer
	request := gitclient.FetchRequest{FetchOptions: gitclient.FetchOptions{Output: &data}}
	request.Wants = append(request.Wants, model.tip.id)
	if _, err := c.git.WithURL(url).Fetch(ctx, model.name, request); err != nil {
		return err
	}
	return verifyPack(data.Bytes(), []*commit{model.tip})
}

func (c *client) compareLargeObject(ctx context.Context, url string, model *repositoryModel, expected []byte) error {
	var output bytes.Buffer
	err := c.git.WithURL(url).SendHTTP(ctx, http.MethodGet, formatLFSPath(model.name, expected), nil, nil, &output)
	actual := output.Bytes()
	if model.isDeleted {
		return expectStatus(err, http.StatusNotFound)
	}
	if err == nil && !bytes.Equal(actual, expected) {
		return fmt.Errorf("%w: the Git LFS object has the content %q, expected %q", errModelMismatch, actual, expected)
	}
	return err
}

func formatLFSPath(name string, content []byte) string {
	return fmt.Sprintf("/%s.git/info/lfs/objects/%x", name, sha256.Sum256(content))
}

// expectStatus converts err, the result of a request that must fail with statusCode.
func expectStatus(err error, statusCode int) error {
	switch {
	case err == nil:
		return fmt.Errorf("%w: the request succeeded, expected status %d", errModelMismatch, statusCode)
	case hasStatus(err, statusCode):
		return nil
	}
	return err
}

// recordUntilAnswered repeats send while its outcome is unknown, and reports
// whether it succeeded. It records a violation if ctx ends before an answer.
func (c *client) recordUntilAnswered(ctx context.Context, kind historycheck.Kind, name string, send func(ctx context.Context, url string) error) bool {
	for {
		operation := &historycheck.Operation{Kind: kind, Repository: name}
		c.recordOperation(ctx, operation, func(attemptContext context.Context, url string) {
			if setOutcome(operation, send(attemptContext, url)); operation.Outcome == historycheck.OutcomeUnknown && ctx.Err() != nil {
				operation.Outcome = historycheck.OutcomeInvalid
			}
		})
		if operation.Outcome != historycheck.OutcomeUnknown {
			return operation.Outcome == historycheck.OutcomeOK
		}
	}
}
