package api

import (
	"cmp"
	"encoding/base64"
	"strconv"

	"github.com/fxamacker/cbor/v2"

	"github.com/veltrane/packlog/internal/service/browse"
)

const (
	defaultPageSize = 100
	maxPageSize     = 1000
)

// cursor is the opaque position of the next page. It grants nothing: a forged
// one selects only what the other parameters could.
type cursor struct {
	_ struct{} `cbor:",toarray"`
	// From and To hold the commits that the first page resolved, so that later
	// pages are consistent with it although refs move. In a search, From is a grep.LineProgress.
	From, To string
	// Offset is the position in a history, and Key in any other list.
	Key    []byte
	Offset uint32
}

// pageRequest holds the paging parameters.
type pageRequest struct {
	cursor
	limit int
}

// pageLink is embedded by every paged response.
type pageLink struct {
	NextCursor string `json:"next_cursor,omitempty"`
}

func (c cursor) toLink() pageLink {
	encoded, _ := cbor.Marshal(c) // Every field has an encoding.
	return pageLink{NextCursor: base64.RawURLEncoding.EncodeToString(encoded)}
}

func (c *call) parsePageRequest() (page pageRequest, err error) {
	page.limit = defaultPageSize
	if text := c.query.Get("limit"); text != "" {
		if page.limit, err = strconv.Atoi(text); err != nil || page.limit < 1 || page.limit > maxPageSize {
			return page, newBadRequest("invalid limit %.40q: expected 1 to %d", text, maxPageSize)
		}
	}
	if text := c.query.Get("cursor"); text != "" {
		encoded, err := base64.RawURLEncoding.DecodeString(text)
		if err != nil || cbor.Unmarshal(encoded, &page.cursor) != nil {
			return page, newBadRequest("invalid cursor %.40q: expected the next_cursor of the previous page", text)
		}
	}
	return page, nil
}

// trimPage takes up to page.limit+1 items, of which the extra one shows that another page follows.
func trimPage[T any](items []T, page pageRequest, getKey func(T) string) ([]T, pageLink) {
	if len(items) <= page.limit {
		return items, pageLink{}
	}
	page.Key = []byte(getKey(items[page.limit-1]))
	return items[:page.limit], page.toLink()
}

// openPage is openCommit for revision or, after the first page, for the commit of the cursor.
func (c *call) openPage(position cursor, revision string) (*browse.Reader, *browse.Commit, error) {
	return c.openCommit(cmp.Or(position.To, revision))
}
