package api

import (
	"cmp"
	"net/http"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/revwalk"
	"github.com/veltrane/packlog/internal/service/browse"
)

// maxJSONSeconds is the end of the year 9999 in every time zone. RFC 3339 has no later time.
const maxJSONSeconds = 253402214399

type signatureBody struct {
	Name  string    `json:"name"`
	Email string    `json:"email"`
	Time  time.Time `json:"time"`
}

func newSignatureBody(encoded []byte) signatureBody {
	signature := signatureBody(object.ParseSignature(encoded))
	if _, err := signature.Time.MarshalJSON(); err != nil || signature.Time.Unix() > maxJSONSeconds {
		signature.Time = time.Unix(min(signature.Time.Unix(), maxJSONSeconds), 0).UTC()
	}
	return signature
}

type commitBody struct {
	ID        string        `json:"id"`
	Tree      string        `json:"tree"`
	Parents   []string      `json:"parents"`
	Author    signatureBody `json:"author"`
	Committer signatureBody `json:"committer"`
	Message   string        `json:"message"`
}

func newCommitBody(commit *browse.Commit) commitBody {
	return commitBody{
		ID: commit.ID.String(), Tree: commit.Tree.String(), Parents: mapItems(commit.Parents, object.ID.String),
		Author: newSignatureBody(commit.Author), Committer: newSignatureBody(commit.Committer), Message: string(commit.Message),
	}
}

func getCommit(c *call) error {
	_, commit, err := c.openCommit(c.request.PathValue("revision"))
	if err != nil {
		return err
	}
	return c.writeResult(http.StatusOK, newCommitBody(commit), nil)
}

type commitList struct {
	Commits []commitBody `json:"commits"`
	pageLink
}

func listCommits(c *call) error {
	page, err := c.parsePageRequest()
	if err != nil {
		return err
	}
	reader, tip, err := c.openCommit(cmp.Or(page.To, c.query.Get("revision")))
	if err != nil {
		return err
	}
	query := browse.HistoryQuery{Start: revwalk.HistoryPosition{Tip: tip.ID, Offset: int(page.Offset)}, Path: c.query.Get("path"), Limit: page.limit}
	commits, next, err := reader.ListHistory(c.ctx, query)
	if err != nil {
		return err
	}
	list := commitList{Commits: mapItems(commits, newCommitBody)}
	if !next.Tip.IsZero() {
		list.pageLink = cursor{To: next.Tip.String(), Offset: uint32(next.Offset)}.toLink()
	}
	return c.writeResult(http.StatusOK, list, nil)
}
