package chaos

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/dev/historycheck"
	"github.com/veltrane/packlog/internal/git/object"
)

// document is a JSON object of a request.
type document = map[string]any

// callAPI is gitclient.Client.CallAPI on the instance at url.
func (c *client) callAPI(ctx context.Context, url, method, path string, body document, result any) error {
	var content any // A nil document would be encoded as "null".
	if body != nil {
		content = body
	}
	return c.git.WithURL(url).CallAPI(ctx, method, path, content, result)
}

func hasStatus(err error, statusCode int) bool {
	status, found := errors.AsType[*gitclient.StatusError](err)
	return found && status.StatusCode == statusCode
}

// recordAPIWrite records a request in which status 409 corresponds to "ng".
func (c *client) recordAPIWrite(ctx context.Context, operation *historycheck.Operation, method, path string, body document) historycheck.Outcome {
	c.recordOperation(ctx, operation, func(ctx context.Context, url string) {
		err := c.callAPI(ctx, url, method, operation.Repository+path, body, nil)
		setOutcome(operation, err)
		switch {
		case !hasStatus(err, http.StatusConflict):
		case operation.Kind == historycheck.KindPush:
			operation.Outcome = historycheck.OutcomeRejected
		case operation.Kind == historycheck.KindProtect && strings.Contains(operation.Error, "superseded"):
			operation.Outcome = historycheck.OutcomeExcused
		}
	})
	return operation.Outcome
}

func (c *client) requestAPIListing(ctx context.Context, url string, repository Repository, prefix string) (map[string]object.ID, error) {
	var page struct{ Refs []struct{ Name, ID string } }
	err := c.callAPI(ctx, url, http.MethodGet, repository.Name+"/refs?prefix="+prefix, nil, &page)
	ids := make(map[string]object.ID, len(page.Refs))
	for _, ref := range page.Refs {
		ids[ref.Name], _ = object.SHA1.ParseID(ref.ID) // resolveTips refuses the zero ID.
	}
	return ids, err
}

// sendRefUpdates sends a push that has no new objects through the API.
func (c *client) sendRefUpdates(ctx context.Context, repository Repository, request *pushRequest) {
	var updates []document
	for _, command := range request.commands {
		updates = append(updates, document{"ref": command.Name, "old": object.SHA1.FormatID(command.Old), "new": object.SHA1.FormatID(command.New)})
	}
	c.recordAPIWrite(ctx, request.newOperation(repository), http.MethodPost, "/refs", document{"updates": updates})
}

// sendFileChanges makes the server build created, a commit with one parent. Any
// other result appears in later listings as a commit that no client pushed.
func (c *client) sendFileChanges(ctx context.Context, repository Repository, request *pushRequest, created *commit) historycheck.Outcome {
	parent := created.getFirstParent()
	return c.recordAPIWrite(ctx, request.newOperation(repository), http.MethodPost, "/commits", document{
		"ref":     request.commands[0].Name,
		"old":     parent.id.String(),
		"message": created.formatMessage(),
		"author":  document{"name": authorName, "email": authorEmail, "time": created.createdAt.UTC().Format(time.RFC3339)},
		"changes": []document{{"path": "file", "content": string(created.blob)}, {"path": "parent-0", "id": parent.blobID.String()}},
	})
}

func (c *client) changeProtection(ctx context.Context, repository Repository, refs group, protected bool) {
	field := "unprotect"
	if protected {
		field = "protect"
	}
	operation := &historycheck.Operation{Kind: historycheck.KindProtect, Repository: repository.Name, Prefix: refs.prefix, Protected: protected}
	c.recordAPIWrite(ctx, operation, http.MethodPatch, "", document{field: []string{refs.prefix + "*"}})
}
