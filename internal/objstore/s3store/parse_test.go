package s3store

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestParseStoreURL(t *testing.T) {
	for storeURL, expectedPrefix := range map[string]string{
		"s3://bucket": "", "s3://bucket/": "", "s3://bucket/a/b": "a/b/", "S3://bucket//a/b/\r\n": "a/b/",
	} {
		bucket, keyPrefix, err := parseStoreURL(storeURL)
		require.NoError(t, err)
		assert.Equal(t, []string{"bucket", expectedPrefix}, []string{bucket, keyPrefix})
	}
	for _, storeURL := range []string{"", "bucket", "s3://", "s3:///a", "https://bucket", "s3://host:9000/bucket", "s3://bucket/../a"} {
		_, _, err := parseStoreURL(storeURL)
		assert.Error(t, err, storeURL)
	}
}

func TestResolveBucketURL(t *testing.T) {
	for _, test := range [][4]string{
		{"", "eu-west-1", "bucket", "https://bucket.s3.eu-west-1.amazonaws.com"},
		{"", "cn-north-1", "a.b", "https://s3.cn-north-1.amazonaws.com.cn/a.b"},
		{"http://store.test:9000/", "", "bucket", "http://store.test:9000/bucket"},
	} {
		bucketURL, err := resolveBucketURL(test[0], test[1], test[2], "")
		require.NoError(t, err)
		assert.Equal(t, test[3], bucketURL.String())
	}
	_, err := resolveBucketURL("store.test:9000", "", "bucket", "")
	assert.ErrorContains(t, err, "http://HOST")
}

func TestCredentialsInAnAddressAreRefusedAndNotQuoted(t *testing.T) {
	for _, password := range []string{"hunter2", "hunter2/+x"} {
		_, _, storeErr := parseStoreURL("s3://access:" + password + "@bucket/git")
		_, endpointErr := resolveBucketURL("https://access:"+password+"@store.test", "", "bucket", "")
		for _, err := range []error{storeErr, endpointErr} {
			require.ErrorContains(t, err, "AWS_SECRET_ACCESS_KEY")
			assert.NotContains(t, err.Error(), password)
		}
	}
}

const listing = `<?xml version="1.0" encoding="UTF-8"?>
<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">
  <Prefix>git/</Prefix><NextContinuationToken>token</NextContinuationToken><KeyCount>2</KeyCount><IsTruncated>true</IsTruncated>
  <Contents><Key>git/a&amp;Key></Key><LastModified>2026-01-02T03:04:05.000Z</LastModified><ETag>&quot;0&quot;</ETag><Size>7</Size></Contents>
  <CommonPrefixes><Prefix>git/d/</Prefix></CommonPrefixes>
</ListBucketResult>
`

func TestParseListing(t *testing.T) {
	page, err := parseListing([]byte(listing), "git/")
	require.NoError(t, err)
	assert.Equal(t, objstore.ListPage{
		Objects:       []objstore.ObjectInfo{{Key: "a&Key>", Size: 7, ModifiedAt: time.Date(2026, 1, 2, 3, 4, 5, 0, time.UTC), ETag: "0"}},
		Directories:   []string{"d/"},
		NextPageToken: "token",
	}, page)
}

func TestListingOmitsOnlyTemporaryFilesOfTheStore(t *testing.T) {
	for key, expectedCount := range map[string]int{
		"log/acme/app/.latest.sgwtmp.1799238313005000000": 0,
		"log/acme/a.sgwtmp.1/latest":                      1,
		"due/2027-01-06/12/27/acme/a.sgwtmp.1":            1,
	} {
		page, err := parseListing([]byte(strings.Replace(listing, "a&amp;Key>", key, 1)), "git/")
		require.NoError(t, err)
		assert.Len(t, page.Objects, expectedCount, key)
	}
}

func TestIncompleteListingIsAnError(t *testing.T) {
	var sentLength atomic.Int64
	store := newTestClient(t, func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, listing[:sentLength.Load()]) })
	listTruncated := func(length int) error {
		sentLength.Store(int64(length))
		_, err := store.List(t.Context(), objstore.ListQuery{})
		return err
	}
	for length := range len(strings.TrimSpace(listing)) {
		require.ErrorIs(t, listTruncated(length), objstore.ErrTransient, "length %d", length)
	}
	require.NoError(t, listTruncated(len(listing)))
	_, err := parseListing([]byte(strings.Replace(listing, ">token<", "><", 1)), "git/")
	assert.ErrorContains(t, err, "no NextContinuationToken")
}

func FuzzParseListing(f *testing.F) {
	f.Add([]byte(listing))
	f.Fuzz(func(t *testing.T, document []byte) {
		if page, err := parseListing(document, "git/"); err == nil {
			assert.LessOrEqual(t, len(page.Objects), strings.Count(string(document), "</Contents>"))
		}
	})
}
