package faultproxy

import (
	"net/http"
	"net/url"
	"strings"

	"github.com/veltrane/packlog/internal/dev/httprelay"
)

// The kinds of request that differ from their HTTP method.
const (
	kindList   = "LIST"
	kindDelete = http.MethodDelete
)

// storeRequest is a path-style S3 request.
type storeRequest struct {
	head *httprelay.Head
	body []byte
	// kind is the HTTP method, except that a listing is LIST and a batch delete is DELETE.
	kind string
	// key is the object's key, or a listing's prefix.
	key    string
	client string
	// throttledKeys exceed their quota.
	throttledKeys []string
}

func parseStoreRequest(head *httprelay.Head) *storeRequest {
	path, rawQuery, _ := strings.Cut(head.Target, "?")
	_, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	_, client, _ := strings.Cut(head.GetHeader("User-Agent"), " app/")
	request := &storeRequest{head: head, kind: head.Method, key: key, client: client}
	if key == "" {
		query, _ := url.ParseQuery(rawQuery)
		if head.Method == http.MethodGet {
			request.kind, request.key = kindList, query.Get("prefix")
		} else if query.Has("delete") {
			request.kind = kindDelete
		}
	}
	return request
}

func (r *storeRequest) isWrite() bool {
	return r.head.Method != http.MethodGet && r.head.Method != http.MethodHead
}

// isObjectPut is false for a part of a multipart upload.
func (r *storeRequest) isObjectPut() bool {
	return r.head.Method == http.MethodPut && !strings.Contains(r.head.Target, "partNumber=")
}
