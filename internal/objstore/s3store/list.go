package s3store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
)

// temporaryFileSyntax matches the file that versitygw lists, as if it were an
// object, while a repeated PUT replaces a key. The number is a Unix time in nanoseconds.
var temporaryFileSyntax = regexp.MustCompile(`^\..+\.sgwtmp\.[0-9]{19}$`)

// List implements objstore.Store.
func (c *client) List(ctx context.Context, query objstore.ListQuery) (objstore.ListPage, error) {
	parameters := url.Values{
		"list-type": {"2"},
		"prefix":    {c.keyPrefix + query.Prefix},
		"max-keys":  {strconv.Itoa(query.GetPageSize())},
	}
	if query.PageToken != "" {
		parameters.Set("continuation-token", query.PageToken)
	} else if query.StartAfter > query.Prefix || (query.StartAfter == query.Prefix && query.Prefix != "") {
		parameters.Set("start-after", c.keyPrefix+query.StartAfter)
	}
	if query.GroupByDirectory {
		parameters.Set("delimiter", "/")
	}
	result, err := c.send(ctx, request{method: http.MethodGet, query: parameters, confirm: expectDocument("ListBucketResult")})
	if err != nil {
		return objstore.ListPage{}, fmt.Errorf("list %s: %w", query.Prefix, err)
	}
	page, err := parseListing(result.body, c.keyPrefix)
	if err != nil {
		return objstore.ListPage{}, fmt.Errorf("list %s: %w: %w", query.Prefix, objstore.ErrTransient, err)
	}
	return page, nil
}

// parseListing parses a ListObjectsV2 response and removes keyPrefix from its keys.
func parseListing(document []byte, keyPrefix string) (objstore.ListPage, error) {
	var page objstore.ListPage
	for element := range findElements(document, "Contents") {
		object, err := parseObjectInfo(element, keyPrefix)
		if err != nil {
			return page, err
		}
		if !temporaryFileSyntax.MatchString(path.Base(object.Key)) {
			page.Objects = append(page.Objects, object)
		}
	}
	for element := range findElements(document, "CommonPrefixes") {
		page.Directories = append(page.Directories, strings.TrimPrefix(findText(element, "Prefix"), keyPrefix))
	}
	if findText(document, "IsTruncated") != "false" {
		if page.NextPageToken = findText(document, "NextContinuationToken"); page.NextPageToken == "" {
			return page, errors.New("IsTruncated is not false, but the listing has no NextContinuationToken")
		}
	}
	return page, nil
}

func parseObjectInfo(element []byte, keyPrefix string) (objstore.ObjectInfo, error) {
	key := strings.TrimPrefix(findText(element, "Key"), keyPrefix)
	size, sizeErr := strconv.ParseInt(findText(element, "Size"), 10, 64)
	modifiedAt, timeErr := time.Parse(time.RFC3339, findText(element, "LastModified"))
	if err := errors.Join(sizeErr, timeErr); err != nil {
		return objstore.ObjectInfo{}, fmt.Errorf("listed key %q: %w", key, err)
	}
	return objstore.ObjectInfo{Key: key, Size: size, ModifiedAt: modifiedAt, ETag: strings.Trim(findText(element, "ETag"), `"`)}, nil
}
