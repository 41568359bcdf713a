package sweep

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/collection"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// A cursor is the key after which a sweep continues. It passes through due/ and then uploads/.
const (
	startCursor = keys.DueRoot
	endCursor   = "~"
)

// visit is a repository that may have work, and the objects that mark it.
type visit struct {
	collection.Target
	// oldestUpload and newestUpload are zero if the page has no upload of the repository.
	oldestUpload, newestUpload time.Time
	// oldestMarker is when the first of DueMarkers was written.
	oldestMarker time.Time
	// firstMarkKey is the first due marker or upload of the repository in the page.
	firstMarkKey string
	// isTruncated means that the page ends with an upload of the repository, so it may have newer ones.
	isTruncated bool
	// isForDelivery means that the repository may have undelivered events, and needs no collection yet.
	isForDelivery bool
}

// sweepPage is the unit of work that an instance claims.
type sweepPage struct {
	visits     []visit
	nextCursor string
}

// listSweepPage returns the repositories of one listing after cursor. When the
// markers before dueBefore run out, the same page continues in uploads/.
func listSweepPage(ctx context.Context, store objstore.Store, cursor string, dueBefore time.Time) (sweepPage, error) {
	page := sweepPage{nextCursor: cursor}
	if strings.HasPrefix(cursor, keys.DueRoot) {
		listing, err := listNonemptyPage(ctx, store, objstore.ListQuery{Prefix: keys.DueRoot, StartAfter: cursor})
		if err != nil {
			return page, err
		}
		page.addMarkers(listing, dueBefore)
	}
	if strings.HasPrefix(page.nextCursor, keys.UploadsRoot) {
		listing, err := listNonemptyPage(ctx, store, objstore.ListQuery{Prefix: keys.UploadsRoot, StartAfter: page.nextCursor})
		if err != nil {
			return page, err
		}
		page.addUploads(listing)
	}
	return page, nil
}

// listNonemptyPage returns the first page of query that has a key, or else the last. Only a key can advance a cursor.
func listNonemptyPage(ctx context.Context, store objstore.Store, query objstore.ListQuery) (page objstore.ListPage, err error) {
	for page, err = range objstore.ListPages(ctx, store, query) {
		if len(page.Objects) > 0 {
			break
		}
	}
	return page, err
}

func (p *sweepPage) addMarkers(listing objstore.ListPage, dueBefore time.Time) {
	for _, info := range listing.Objects {
		dueAt, name, ok := keys.ParseDueKey(info.Key)
		if ok && dueAt.After(dueBefore) {
			p.nextCursor = keys.UploadsRoot
			return
		}
		if p.nextCursor = info.Key; ok {
			visit := p.getVisit(name, info.Key)
			if visit.DueMarkers = append(visit.DueMarkers, info.Key); len(visit.DueMarkers) == 1 || info.ModifiedAt.Before(visit.oldestMarker) {
				visit.oldestMarker = info.ModifiedAt
			}
		}
	}
	if listing.NextPageToken == "" {
		p.nextCursor = keys.UploadsRoot
	}
}

// addUploads moves the cursor past the last repository, so that a repository
// with a million uploads costs a sweep one listing.
func (p *sweepPage) addUploads(listing objstore.ListPage) {
	for index, info := range listing.Objects {
		p.nextCursor = max(p.nextCursor, info.Key)
		name, _ := keys.ParseRepository(info.Key)
		if upload, ok := keys.ParseUploadKey(info.Key); ok {
			visit := p.getVisit(name, info.Key)
			visit.addUpload(info.ModifiedAt)
			visit.HasShards = visit.HasShards || upload.Shard > 0
			visit.isTruncated = index == len(listing.Objects)-1 && listing.NextPageToken != ""
			p.nextCursor = keys.GetUploadsPrefix(name, upload.Shard) + endCursor
		}
	}
	if listing.NextPageToken == "" {
		p.nextCursor = endCursor
	}
}

func (p *sweepPage) getVisit(name reponame.Name, markKey string) *visit {
	for index, visit := range slices.Backward(p.visits) {
		if visit.Name == name {
			return &p.visits[index]
		}
	}
	p.visits = append(p.visits, visit{Target: collection.Target{Name: name}, firstMarkKey: markKey})
	return &p.visits[len(p.visits)-1]
}

func (v *visit) addUpload(modifiedAt time.Time) {
	if v.oldestUpload.IsZero() || modifiedAt.Before(v.oldestUpload) {
		v.oldestUpload = modifiedAt
	}
	if modifiedAt.After(v.newestUpload) {
		v.newestUpload = modifiedAt
	}
}

// visitBackoffStep is the time after which uploads that every collection has
// left in place, because pins cover them, wait one more sweep between visits. It is at least one interval.
const visitBackoffStep = time.Hour

// getPeriod returns the number of sweeps per visit of the repository, or 0 if nothing can be due.
func (v *visit) getPeriod(grace, interval time.Duration, now time.Time) int64 {
	// A visit of a busy repository reads the slots of one grace period, so it gets one per period.
	busyPeriod := max(int64(grace/interval), 1)
	quietPeriod := 1 + int64(max(now.Sub(v.newestUpload)-grace, 0)/max(visitBackoffStep, interval))
	switch isQuiet := job.HasElapsed(grace, v.newestUpload, now); {
	case len(v.DueMarkers) > 0:
		return 1
	case isQuiet && v.isTruncated:
		return min(quietPeriod, busyPeriod)
	case isQuiet:
		return quietPeriod
	case job.HasElapsed(2*grace, v.oldestUpload, now):
		return busyPeriod
	default:
		return 0
	}
}
