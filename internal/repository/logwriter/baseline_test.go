package logwriter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestBaselineCoversNoOtherShardAndNoLFSObject(t *testing.T) {
	baseline := &baselineListing{mayHaveRestarted: func() bool { return false }}
	baseline.listedIDs.Store(&map[repostate.UploadID]bool{})
	writer := newTestWriter(objstore.NewMemory())
	writer.baseline.Store(baseline)
	upload := newListedUpload("", keys.Upload{HasPack: true})
	assert.True(t, writer.followsBaseline(upload, &repostate.Operation{}))
	assert.False(t, writer.followsBaseline(upload, &repostate.Operation{AddLFSObjects: &repostate.AddLFSObjects{}}))
	assert.False(t, writer.followsBaseline(newListedUpload("", keys.Upload{HasPack: true, Shard: 1}), &repostate.Operation{}))
}

func (*restartedLog) WatchRestart() func() bool { return func() bool { return false } }

func TestOnlyACompleteListingOfAllLaterExpiriesBecomesTheBaseline(t *testing.T) {
	allLater, complete, truncated := commitpolicy.ExpiryRange{IncludesLater: true}, objstore.ListPage{}, objstore.ListPage{NextPageToken: "next"}
	for name, test := range map[string]struct {
		profile    objstore.Profile
		expiries   commitpolicy.ExpiryRange
		pages      []objstore.ListPage
		isBaseline bool
	}{
		"one page":             {objstore.GenericProfile, allLater, []objstore.ListPage{complete}, true},
		"two pages":            {objstore.GenericProfile, allLater, []objstore.ListPage{truncated, complete}, false},
		"one expiry":           {objstore.GenericProfile, commitpolicy.ExpiryRange{}, []objstore.ListPage{complete}, false},
		"the store omits keys": {objstore.MinIOProfile, allLater, []objstore.ListPage{complete}, false},
	} {
		writer := newTestWriter(objstore.WithProfile(objstore.NewMemory(), test.profile))
		handlePage := writer.watchListing(test.expiries)
		for _, page := range test.pages {
			handlePage(page)
		}
		upload := newListedUpload("", keys.Upload{HasPack: true})
		assert.False(t, writer.followsBaseline(upload, &repostate.Operation{}), "%s: an upload from an earlier listing", name)
		upload.listedAt = time.Now()
		assert.Equal(t, test.isBaseline, writer.followsBaseline(upload, &repostate.Operation{}), name)
	}
}
