package frontend

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"slices"
)

// listing holds the fields of a ListObjectsV2 response that packlog reads.
type listing struct {
	XMLName     xml.Name `xml:"ListBucketResult"`
	MaxKeys     int
	IsTruncated bool
	// NextContinuationToken is the last name of the page in versitygw, so one token is valid on every shard.
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listingEntry
	CommonPrefixes        []listingEntry
}

// listingEntry is an object if Key is set, and a common prefix otherwise.
type listingEntry struct {
	Key          string `xml:",omitempty"`
	Prefix       string `xml:",omitempty"`
	LastModified string `xml:",omitempty"`
	ETag         string `xml:",omitempty"`
	Size         *int64
}

func (e listingEntry) getName() string { return cmp.Or(e.Key, e.Prefix) }

// mergeListings returns the first page of the union of one page from each shard.
func mergeListings(results []*response) (*response, error) {
	var merged listing
	var entries []listingEntry
	for _, result := range results {
		var page listing
		if err := xml.Unmarshal(result.body, &page); err != nil {
			return nil, err
		}
		merged.MaxKeys, merged.IsTruncated = page.MaxKeys, merged.IsTruncated || page.IsTruncated
		entries = slices.Concat(entries, page.Contents, page.CommonPrefixes)
	}
	slices.SortFunc(entries, func(a, b listingEntry) int { return cmp.Compare(a.getName(), b.getName()) })
	entries = slices.CompactFunc(entries, func(a, b listingEntry) bool { return a.getName() == b.getName() })
	// A truncated page is full, so no name that a shard omitted is among the first MaxKeys.
	if len(entries) > merged.MaxKeys {
		entries, merged.IsTruncated = entries[:merged.MaxKeys], true
	}
	for _, entry := range entries {
		if entry.Key != "" {
			merged.Contents = append(merged.Contents, entry)
		} else {
			merged.CommonPrefixes = append(merged.CommonPrefixes, entry)
		}
		if merged.IsTruncated {
			merged.NextContinuationToken = entry.getName()
		}
	}
	body, err := xml.Marshal(merged)
	return &response{status: http.StatusOK, body: body}, err
}
