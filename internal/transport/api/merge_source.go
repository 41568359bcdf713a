package api

import (
	"bytes"
	"encoding/json"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/service/commitbuilder"
	"github.com/veltrane/packlog/internal/service/merge"
	"github.com/veltrane/packlog/internal/transport/auth"
)

// mergeSource is an object, or only its revision.
type mergeSource struct {
	// Revision is REVISION or NAMESPACE/NAME:REVISION. No ref name has a colon.
	Revision string         `json:"revision"`
	Message  string         `json:"message"`
	Author   *signatureBody `json:"author"`
}

func (s *mergeSource) UnmarshalJSON(data []byte) error {
	if !bytes.HasPrefix(data, []byte("{")) {
		return json.Unmarshal(data, &s.Revision)
	}
	type fields mergeSource
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode((*fields)(s))
}

func (c *call) parseMergeSource(body mergeSource) (merge.Source, error) {
	source := merge.Source{Repository: c.repo, Revision: body.Revision, Message: strings.TrimSpace(body.Message)}
	if repositoryName, revision, hasRepository := strings.Cut(body.Revision, ":"); hasRepository {
		name, err := c.authorizeName(repositoryName, auth.ScopeRead)
		if err != nil {
			return source, err
		}
		source.Repository, source.Revision = c.Repositories.Open(name), revision
	}
	if source.Revision == "" {
		return source, newBadRequest("source %.200q has no revision: expected a branch, a tag or a commit ID", body.Revision)
	}
	if body.Author != nil {
		author := body.Author.applyDefaults(c.grant.Subject, time.Now().UTC())
		commit, err := commitbuilder.NewCommitHeaders(commitbuilder.Request{Author: author, Committer: author})
		if err != nil {
			return source, err
		}
		source.Author = string(commit.Author)
	}
	if len(source.Message)+len(source.Author) > maxMergeMessageSize {
		return source, newBadRequest("message and author of source %.200q exceed the limit of %d bytes", body.Revision, maxMergeMessageSize)
	}
	return source, nil
}
