package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/dev/historycheck"
	"github.com/veltrane/packlog/internal/git/object"
)

// document is a JSON object of a request.
type document = map[string]any

// callAPI sends a request to path, which follows /api/v1/repositories/, and
// decodes the response into result unless that is nil.
func (c *client) callAPI(ctx context.Context, url, method, path string, body document, result any) error {
	var encoded []byte
	if body != nil {
		encoded, _ = json.Marshal(body) // It holds only strings and integers.
	}
	data, err := c.sendRequest(ctx, method, strings.TrimRight(url, "/")+"/api/v1/repositories/"+path, encoded)
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(data, result)
}

// sendRequest returns the response's body, or a *gitclient.StatusError unless the status is 2xx.
func (c *client) sendRequest(ctx context.Context, method, url string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + c.options.Token}, "Content-Type": {"application/json"}}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s: %w", method, request.URL.Path, &gitclient.StatusError{StatusCode: response.StatusCode, Body: string(bytes.TrimSpace(data))})
	}
	return data, err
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
