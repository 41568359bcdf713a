package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
	"github.com/veltrane/packlog/internal/transport/auth"
)

// maxMergeMessageSize bounds what a merge repeats in the commit of each source.
const maxMergeMessageSize = 64 << 10

type mergeRequest struct {
	Ref     string   `json:"ref"`
	Sources []string `json:"sources"`
	Method  string   `json:"method"`
	Message string   `json:"message"`
	Old     *string  `json:"old"`
}

type mergeResult struct {
	Source string `json:"source"`
	Status string `json:"status"`
	// ID is empty for a conflict, and the other fields are empty without one.
	ID     string   `json:"id,omitempty"`
	Paths  []string `json:"paths,omitzero"`
	Reason string   `json:"reason,omitempty"`
}

type mergeResponse struct {
	Ref     string        `json:"ref"`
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
		described := mergeResult{Source: body.Sources[index], Status: result.Status.String(), ID: result.Tip.String()}
		if result.Status == repostate.Conflict {
			described.ID, described.Paths, described.Reason = "", append([]string{}, result.Paths...), result.Reason
		}
		response.Results = append(response.Results, described)
	}
	return c.writeResult(http.StatusOK, response, err)
}

func (c *call) parseMergeRequest(body *mergeRequest) (request merge.Request, err error) {
	request = merge.Request{
		Actor: c.grant.Subject, IsRefLimited: c.grant.IsRefLimited(), Ref: refname.Qualify(body.Ref),
		IsSquash: strings.EqualFold(body.Method, "squash"), Message: strings.TrimSpace(body.Message),
		ID: c.getRequestID(), Sources: make([]merge.Source, len(body.Sources)), CheckCredential: c.checkMergeCredential,
		Credential: repostate.MergeCredential{TokenID: c.grant.TokenID, IssuedAt: c.grant.IssuedAt.Unix(), ExpiresAt: c.grant.ExpiresAt.Unix()},
	}
	if err := cmp.Or(body.checkFields(), c.grant.AuthorizeRef(request.Ref)); err != nil {
		return request, err
	}
	if request.Old, err = body.parseOld(); err != nil {
		return request, err
	}
	for index, text := range body.Sources {
		if request.Sources[index], err = c.parseMergeSource(text); err != nil {
			return request, err
		}
	}
	return request, nil
}

func (c *call) checkMergeCredential(ctx context.Context, actor string, credential repostate.MergeCredential) error {
	return c.Revocations.FinishCheck(ctx, &auth.Grant{
		Subject: actor, TokenID: credential.TokenID, IssuedAt: time.Unix(credential.IssuedAt, 0), ExpiresAt: time.Unix(credential.ExpiresAt, 0),
	})
}

func (r *mergeRequest) checkFields() error {
	switch {
	case r.Ref == "":
		return newBadRequest(`missing field "ref": expected a branch or a full ref name`)
	case r.Ref == headName:
		return errHeadIsNotWritable
	case len(r.Sources) == 0 || len(r.Sources) > merge.MaxSourceCount:
		return newBadRequest(`field "sources" has %d elements, expected 1 to %d`, len(r.Sources), merge.MaxSourceCount)
	case !slices.Contains([]string{"", "merge", "squash"}, strings.ToLower(r.Method)):
		return newBadRequest("invalid method %.40q: expected merge or squash", r.Method)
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

// parseMergeSource parses REVISION or NAMESPACE/NAME:REVISION. No ref name has a colon.
func (c *call) parseMergeSource(text string) (merge.Source, error) {
	source := merge.Source{Repository: c.repo, Revision: text}
	if repositoryName, revision, hasRepository := strings.Cut(text, ":"); hasRepository {
		name, err := c.authorizeName(repositoryName, auth.ScopeRead)
		if err != nil {
			return source, err
		}
		source = merge.Source{Repository: c.Repositories.Open(name), Revision: revision}
	}
	if source.Revision == "" {
		return source, newBadRequest("source %.200q has no revision: expected a branch, a tag or a commit ID", text)
	}
	return source, nil
}
