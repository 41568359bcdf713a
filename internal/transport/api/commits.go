package api

import (
	"cmp"
	"encoding/json"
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

func (w *jsonWriter) addSignature(role string, encoded []byte) {
	name, email, signedAt := object.ParseSignature(encoded)
	if signedAt.Unix() > maxJSONSeconds {
		signedAt = time.Unix(maxJSONSeconds, 0).UTC()
	}
	w.openContainer(role, '{')
	addString(w, "name", name)
	addString(w, "email", email)
	w.startValue("time")
	w.data = append(signedAt.AppendFormat(append(w.data, '"'), time.RFC3339), '"')
	w.closeContainer('}')
}

func (w *jsonWriter) addCommit(commit *browse.Commit) {
	w.openContainer("", '{')
	w.addID("id", commit.ID)
	w.addID("tree", commit.Tree)
	w.openContainer("parents", '[')
	for _, parent := range commit.Parents {
		w.addID("", parent)
	}
	w.closeContainer(']')
	w.addSignature("author", commit.Author)
	w.addSignature("committer", commit.Committer)
	addString(w, "message", commit.Message)
	w.closeContainer('}')
}

type commitBody = json.RawMessage

func newCommitBody(commit *browse.Commit) commitBody {
	var w jsonWriter
	w.addCommit(commit)
	return w.data
}

func getCommit(c *call) error {
	_, commit, err := c.openCommit(c.request.PathValue("revision"))
	if err != nil {
		return err
	}
	return c.writeResult(http.StatusOK, newCommitBody(commit), nil)
}

func listCommits(c *call) error {
	page, err := c.parsePageRequest()
	if err != nil {
		return err
	}
	reader, tip, err := c.openPage(page.cursor, c.query.Get("revision"))
	if err != nil {
		return err
	}
	query := browse.HistoryQuery{Start: revwalk.HistoryPosition{Tip: tip.ID, Offset: int(page.Offset)}, Path: c.query.Get("path"), Limit: page.limit}
	if excluded := cmp.Or(page.From, c.query.Get("exclude")); excluded != "" {
		if query.Excluded, err = reader.ResolveCommitID(c.ctx, excluded); err != nil {
			return err
		}
	}
	ids, next, err := reader.ListHistory(c.ctx, query)
	if err != nil {
		return err
	}
	var link pageLink
	if !next.Tip.IsZero() {
		link = cursor{From: query.Excluded.String(), To: next.Tip.String(), Offset: uint32(next.Offset)}.toLink()
	}
	return c.writePage(link, func(w *jsonWriter) error {
		w.openContainer("commits", '[')
		err := reader.VisitCommits(c.ctx, ids, w.addCommit)
		w.closeContainer(']')
		return err
	})
}
