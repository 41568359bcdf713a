package api

import (
	"cmp"
	"net/http"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

const (
	// maxMergeMessageSize bounds what a merge repeats in the commit of each source.
	maxMergeMessageSize = 64 << 10
	// maxMergeTextSize bounds the messages and authors of a request, which concurrent calls load.
	maxMergeTextSize = 256 << 10
)

type mergeRequest struct {
	Ref           string        `json:"ref"`
	Sources       []mergeSource `json:"sources"`
	Method        string        `json:"method"`
	Message       string        `json:"message"`
	Old           *string       `json:"old"`
	DryRun        bool          `json:"dry_run"`
	DeleteSources bool          `json:"delete_sources"`
}

type mergeResult struct {
	Source string `json:"source"`
	Status string `json:"status"`
	// ID is empty for a skipped source, and in a dry run.
	ID            string   `json:"id,omitempty"`
	Paths         []string `json:"paths,omitzero"`
	Reason        string   `json:"reason,omitempty"`
	MissingChecks []string `json:"missing_checks,omitempty"`
	Deleted       bool     `json:"deleted,omitempty"`
}

type mergeResponse struct {
	Ref     string        `json:"ref"`
	Slot    uint64        `json:"slot"`
	Results []mergeResult `json:"results"`
}

func mergeSources(c *call) error {
	var body mergeRequest
	if err := c.decodeBody(&body); err != nil {
		return err
	}
	request, err := c.parseMergeRequest(&body)
	if err != nil {
		return err
	}
	request.Precondition, request.CheckAccess = c.precondition, c.newAccessCheck()
	results, err := c.Merger.MergeSources(c.ctx, c.repo, request)
	response := mergeResponse{Ref: request.Ref}
	for index, result := range results {
		described := mergeResult{
			Source: body.Sources[index].Revision, Status: result.Status.String(), MissingChecks: result.MissingChecks, Deleted: result.IsSourceDeleted,
		}
		if result.Status == repostate.Conflict {
			described.Paths, described.Reason = append([]string{}, result.Paths...), result.Reason
		} else if result.Status != repostate.Blocked && !body.DryRun {
			described.ID = result.Tip.String()
		}
		response.Results, response.Slot = append(response.Results, described), result.Slot
	}
	return c.writeResult(http.StatusOK, response, err)
}

func (c *call) parseMergeRequest(body *mergeRequest) (request merge.Request, err error) {
	request = merge.Request{
		Actor: c.grant.Subject, IsRefLimited: c.grant.IsRefLimited(), Ref: refname.Qualify(body.Ref),
		IsDryRun: body.DryRun, Message: strings.TrimSpace(body.Message), Policy: c.grant.GetWritePolicy(),
		ID: c.getRequestID(), Sources: make([]merge.Source, len(body.Sources)), CheckCredential: c.Revocations.CheckMergeCredential,
		Credential: repostate.MergeCredential{
			TokenID: c.grant.TokenID, IssuedAt: c.grant.IssuedAt.Unix(), ExpiresAt: c.grant.ExpiresAt.Unix(), Repositories: c.grant.Repositories,
		},
	}
	if err := cmp.Or(body.checkFields(), c.grant.AuthorizeMerge(request.Ref)); err != nil {
		return request, err
	}
	if request.Old, err = body.parseOld(); err != nil {
		return request, err
	}
	if body.DeleteSources {
		request.AuthorizeDeletion = c.grant.AuthorizeRef
	}
	textSize := len(request.Message)
	for index, source := range body.Sources {
		if request.Sources[index], err = c.parseMergeSource(source); err != nil {
			return request, err
		}
		textSize += len(request.Sources[index].Message) + len(request.Sources[index].Author)
	}
	request.Method, err = parseMergeMethod(body.Method, textSize)
	return request, err
}

// parseMergeMethod also checks textSize, that of the request's messages and authors.
func parseMergeMethod(text string, textSize int) (repostate.MergeMethod, error) {
	method, err := merge.ParseMethod(text, textSize > 0)
	switch {
	case err != nil:
		return 0, newBadRequest("%w", err)
	case textSize > maxMergeTextSize:
		return 0, newBadRequest("messages and authors together exceed the limit of %d bytes; send fewer sources per request", maxMergeTextSize)
	}
	return method, nil
}

func (r *mergeRequest) checkFields() error {
	switch {
	case r.Ref == "":
		return newBadRequest(`missing field "ref": expected a branch or a full ref name`)
	case r.Ref == headName:
		return errHeadIsNotWritable
	case len(r.Sources) == 0 || len(r.Sources) > merge.MaxSourceCount:
		return newBadRequest(`field "sources" has %d elements, expected 1 to %d`, len(r.Sources), merge.MaxSourceCount)
	case len(r.Message) > maxMergeMessageSize:
		return newBadRequest("message size exceeds the limit of %d bytes", maxMergeMessageSize)
	}
	return nil
}

// parseOld accepts an ID of either object format. One of the wrong format is stale.
func (r *mergeRequest) parseOld() (object.ID, error) {
	if r.Old == nil {
		return object.ID{}, nil
	}
	for _, format := range []object.Format{object.SHA1, object.SHA256} {
		if id, err := format.ParseID(*r.Old); err == nil && !id.IsZero() {
			return id, nil
		}
	}
	return object.ID{}, newBadRequest(`field "old" is %.80q, expected the full ID of a commit`, *r.Old)
}
