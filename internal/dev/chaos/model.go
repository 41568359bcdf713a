package chaos

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/dev/historycheck"
)

// lifecycleRef is the only ref of a lifecycle client's repository.
const lifecycleRef = "refs/heads/main"

var errModelMismatch = errors.New("the answer contradicts the confirmed changes")

// repositoryModel is the exact state of a repository that only one client changes.
type repositoryModel struct {
	contents
	// namePrefix starts all names that the repository has had.
	namePrefix       string
	name, formerName string
	isDeleted        bool
	// isNameReused means that name holds another repository than the one that left formerName.
	isNameReused bool
	// snapshots holds the verified states since the last rename or repository restore.
	snapshots []snapshot
}

type contents struct {
	tip              *commit
	lfsObjects       [][]byte
	areTagsProtected bool
	isSHA256         bool
}

type snapshot struct {
	contents
	slot uint64
}

// reset prepares the model for a new repository under the same name.
func (m *repositoryModel) reset() {
	m.contents, m.isDeleted, m.isNameReused, m.snapshots = contents{}, false, true, nil
}

// verifyModel reads all of a repository, each part from any instance, and reports whether it matches model.
func (c *client) verifyModel(ctx context.Context, model *repositoryModel) bool {
	matches := true
	compare := func(send func(ctx context.Context, url string) error) {
		matches = matches && c.recordUntilAnswered(ctx, historycheck.KindCompareState, model.name, send)
	}
	if !model.isDeleted {
		compare(func(ctx context.Context, _ string) error { return c.compareObjectFormats(ctx, model) })
		compare(func(ctx context.Context, url string) error { return c.compareSettings(ctx, url, model) })
	}
	compare(func(ctx context.Context, url string) error { return c.compareRefs(ctx, url, model) })
	for _, content := range model.lfsObjects {
		compare(func(ctx context.Context, url string) error { return c.compareLFSObject(ctx, url, model, content) })
	}
	if model.formerName != "" {
		compare(func(ctx context.Context, url string) error { return c.compareRedirect(ctx, url, model) })
	}
	if !model.isDeleted && model.tip != nil {
		compare(func(ctx context.Context, url string) error { return c.compareCommits(ctx, url, model) })
	}
	return matches
}

// compareObjectFormats sends the first request of a clone to several instances, and ignores those
// that fail. It must be the first comparison, since any other request refreshes an instance's state.
func (c *client) compareObjectFormats(ctx context.Context, model *repositoryModel) error {
	const maxInstanceCount, timeout = 4, 500 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	path, header := "/"+model.name+".git/info/refs?service=git-upload-pack", http.Header{"Git-Protocol": {"version=2"}}
	var requests errgroup.Group
	for _, index := range c.random.Perm(len(c.options.URLs))[:min(len(c.options.URLs), maxInstanceCount)] {
		requests.Go(func() error {
			var capabilities strings.Builder
			err := c.git.WithURL(c.options.URLs[index]).SendHTTP(ctx, http.MethodGet, path, header, nil, &capabilities)
			if isSHA256 := strings.Contains(capabilities.String(), "object-format=sha256"); err == nil && isSHA256 != model.isSHA256 {
				return fmt.Errorf("%w: %s advertises object-format=sha256: %t, expected %t", errModelMismatch, c.options.URLs[index], isSHA256, model.isSHA256)
			}
			return nil
		})
	}
	return requests.Wait()
}

// compareRedirect requires that the former name leads to the repository that left it, and to no other.
func (c *client) compareRedirect(ctx context.Context, url string, model *repositoryModel) error {
	send := func() error { return c.callAPI(ctx, url, http.MethodGet, model.formerName, nil, nil) }
	if !model.isDeleted && !model.isNameReused {
		return expectStatus(send(), http.StatusConflict)
	}
	return expectStatus(send(), http.StatusNotFound)
}

func (c *client) compareSettings(ctx context.Context, url string, model *repositoryModel) error {
	var description struct {
		ProtectedRefs []string `json:"protected_refs"`
	}
	err := c.callAPI(ctx, url, http.MethodGet, model.name, nil, &description)
	if err == nil && (len(description.ProtectedRefs) > 0) != model.areTagsProtected {
		return fmt.Errorf("%w: the protected refs are %q, expected protection: %t", errModelMismatch, description.ProtectedRefs, model.areTagsProtected)
	}
	return err
}

// compareRefs adds a snapshot to model if the refs match.
func (c *client) compareRefs(ctx context.Context, url string, model *repositoryModel) error {
	type ref struct{ Name, ID string }
	var page struct {
		Refs []ref
		Slot uint64
	}
	var expected []ref
	if model.tip != nil {
		expected = []ref{{lifecycleRef, model.tip.id.String()}}
	}
	err := c.callAPI(ctx, url, http.MethodGet, model.name+"/refs", nil, &page)
	switch {
	case model.isDeleted:
		return expectStatus(err, http.StatusNotFound)
	case err != nil:
		return err
	case !slices.Equal(page.Refs, expected):
		return fmt.Errorf("%w: slot %d has the refs %v, expected %v", errModelMismatch, page.Slot, page.Refs, expected)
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

func (c *client) compareLFSObject(ctx context.Context, url string, model *repositoryModel, expected []byte) error {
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
