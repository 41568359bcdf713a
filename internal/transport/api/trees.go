package api

import (
	"cmp"
	"fmt"
	"net/http"
	"unicode/utf8"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/service/browse"
)

type pathBody struct {
	Path string `json:"path"`
	// PathBase64 holds the exact bytes of a path that is not valid UTF-8.
	PathBase64 []byte `json:"path_base64,omitempty"`
}

func newPathBody(path string) pathBody {
	if utf8.ValidString(path) {
		return pathBody{Path: path}
	}
	return pathBody{Path: path, PathBase64: []byte(path)}
}

type objectBody struct {
	Type string `json:"type"`
	Mode string `json:"mode"`
	ID   string `json:"id"`
}

// newObjectBody returns nil for the zero ID.
func newObjectBody(mode object.Mode, id object.ID) *objectBody {
	if id.IsZero() {
		return nil
	}
	return &objectBody{Type: mode.GetType().String(), Mode: fmt.Sprintf("%06o", uint16(mode)), ID: id.String()}
}

type entryBody struct {
	pathBody
	objectBody
	// Size is set for blobs.
	Size *int64 `json:"size,omitempty"`
}

type entryList struct {
	Commit  string      `json:"commit"`
	Entries []entryBody `json:"entries"`
	pageLink
}

func listTree(c *call) error {
	page, pageErr := c.parsePageRequest()
	isRecursive, flagErr := c.parseBoolParameter("recursive")
	if err := cmp.Or(pageErr, flagErr); err != nil {
		return err
	}
	reader, commit, err := c.openCommit(cmp.Or(page.To, c.query.Get("revision")))
	if err != nil {
		return err
	}
	directory, err := reader.FindEntry(c.ctx, commit, c.query.Get("path"), object.TypeTree)
	if err != nil {
		return err
	}
	listEntries := reader.ListDirectory
	if isRecursive {
		listEntries = reader.ListFiles
	}
	entries, err := listEntries(c.ctx, directory, string(page.Key), page.limit+1)
	if err != nil {
		return err
	}
	page.To = commit.ID.String()
	entries, link := trimPage(entries, page, func(entry browse.Entry) string { return entry.Path })
	sizes, err := reader.GetBlobSizes(c.ctx, entries)
	if err != nil {
		return err
	}
	list := entryList{Commit: page.To, Entries: make([]entryBody, len(entries)), pageLink: link}
	for index, entry := range entries {
		list.Entries[index] = entryBody{pathBody: newPathBody(entry.Path), objectBody: *newObjectBody(entry.Mode, entry.ID)}
		if entry.Mode.GetType() == object.TypeBlob {
			list.Entries[index].Size = &sizes[index]
		}
	}
	return c.writeResult(http.StatusOK, list, nil)
}
