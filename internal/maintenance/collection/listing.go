package collection

import (
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxListedKeys bounds the unprotected keys of one pass over a repository, and so its memory at about 60 MB.
	maxListedKeys = 200_000
	// meanSkippedPageCount is the mean distance between the pages that a sweep samples among old attachments.
	meanSkippedPageCount = 32
)

// packListing is one pass over the packs and uploads of a repository.
type packListing struct {
	*garbageRemover
	// state is the one that preceded the listing.
	state *repostate.State
	// objects omits the old attachments of full pages, and the uploads that this collection deletes regardless of their age.
	objects []storedObject
	// isTruncated means that the pass has reached maxListedKeys, and hasOmissions that it has omitted attachments.
	isTruncated, hasOmissions bool
	// attachmentCounts has the number of listed attachments by the key of their owner.
	attachmentCounts map[string]int64
	// unlistedRanges holds, approximately, the bases of the uploads that the pass has not listed.
	unlistedRanges []attachment.Range
	// keyCount is the number of keys in the listed pages.
	keyCount int
	// isNamed is the result of getNamedKeys.
	isNamed map[string]bool
}

// listStoredObjects lists packs/, and uploads/ from the oldest until a page has nothing expired.
func (c *garbageRemover) listStoredObjects(ctx context.Context) (*packListing, error) {
	state, err := c.LoadState(ctx)
	if err != nil {
		return nil, err
	}
	prefixes := c.listPackPrefixes()
	listing := &packListing{garbageRemover: c, state: state, attachmentCounts: map[string]int64{}, isNamed: getNamedKeys(state)}
	for _, prefix := range prefixes {
		cursor := &listingCursor{query: objstore.ListQuery{Prefix: prefix}, limit: len(listing.objects) + maxListedKeys/len(prefixes)}
		for !cursor.isAtEnd {
			if err := listing.listPages(ctx, cursor); err != nil {
				return nil, err
			}
		}
	}
	return listing, nil
}

// listPackPrefixes returns the prefixes under which the repository stores packs: packs/, and its shards of uploads/.
func (c *garbageRemover) listPackPrefixes() []string {
	prefixes := []string{keys.GetPrefix(keys.PacksRoot, c.Repository.Name)}
	for shard := range keys.UploadShardCount {
		if shard == 0 || c.hasShards || c.GetCollapsedState().HasUploadShards {
			prefixes = append(prefixes, keys.GetUploadsPrefix(c.Repository.Name, shard))
		}
	}
	return prefixes
}

// listingCursor is the position of a pass in one prefix.
type listingCursor struct {
	query objstore.ListQuery
	// limit is the length of packListing.objects at which the pass leaves the prefix.
	limit int
	// nextSampleExpiry is the expiry of the last sample that had garbage. The pass skips no upload before it.
	nextSampleExpiry uint64
	isAtEnd          bool
}

// listPages lists consecutive pages, until it sets cursor.isAtEnd or has moved the cursor past skipped pages.
func (l *packListing) listPages(ctx context.Context, cursor *listingCursor) error {
	for page, err := range objstore.ListPages(ctx, l.Store, cursor.query) {
		if err != nil {
			return err
		}
		if l.keyCount += len(page.Objects); l.lacksClaim && l.keyCount >= maxUnclaimedKeyCount {
			return errClaimRequired
		}
		listed, isFull := l.parsePage(page), len(page.Objects) == objstore.MaxPageKeys
		isClean, err := l.addPage(ctx, cursor, listed, isFull)
		if err != nil {
			return err
		}
		l.isTruncated = l.isTruncated || len(l.objects) >= cursor.limit
		if len(l.objects) >= cursor.limit || isFull && !slices.ContainsFunc(listed, isNotYoungUpload) {
			l.addUnlistedRange(listed, math.MaxUint64)
			break
		}
		if isClean && !l.Policy.Exhaustive && !l.Policy.IsPartOfPurge() {
			if isMoved, err := l.skipCleanPages(ctx, cursor, listed); isMoved || err != nil {
				return err
			}
		}
	}
	cursor.isAtEnd = true
	return nil
}

func (l *packListing) parsePage(page objstore.ListPage) (listed []storedObject) {
	for _, info := range page.Objects {
		if stored, ok := parseStoredObject(info, l.Policy, l.Clock.ReadTime()); ok && !slices.Contains(l.ObsoleteManifestKeys, info.Key) {
			listed = append(listed, stored)
		}
	}
	return listed
}

// addPage reports whether the page is clean: it is full, and has only expired uploads that are protected, among them attachments.
func (l *packListing) addPage(ctx context.Context, cursor *listingCursor, listed []storedObject, isFull bool) (isClean bool, _ error) {
	isAttached := make(map[string]bool)
	err := l.matcher.VisitAttachments(ctx, l.state.ListLiveAndPinnedPacks(), listUnnamedKeys(listed, l.isNamed), func(key string, owner *repostate.Pack) {
		isAttached[key] = true
		l.attachmentCounts[owner.Key]++
	})
	isClean = isFull && len(isAttached) > 0
	for _, stored := range listed {
		isOldUpload, isProtected := stored.isUpload && stored.isExpired, isAttached[stored.key] || l.isNamed[stored.key]
		if isClean = isClean && isOldUpload && isProtected; isFull && isOldUpload && isAttached[stored.key] {
			l.hasOmissions = true
			continue
		}
		if l.objects = append(l.objects, stored); isProtected { // Otherwise they could hide the garbage behind them from every pass.
			cursor.limit++
		}
	}
	return isClean, err
}

// skipCleanPages samples pages at random distances after listed, a clean page, and moves cursor past those that are clean too.
//
// Garbage lies in long ranges: the uploads since the last collection, and the attachments of the oldest packs. A sample in such a range
// makes the pass list everything since the last clean one. Each pass finds a single orphan between them with a probability of about
// 1/meanSkippedPageCount, and no pass skips a page once the attachments around it are released.
func (l *packListing) skipCleanPages(ctx context.Context, cursor *listingCursor, listed []storedObject) (isMoved bool, _ error) {
	for {
		first, _ := keys.ParseUploadKey(listed[0].key)
		last, _ := keys.ParseUploadKey(listed[len(listed)-1].key)
		if last.Expiry < cursor.nextSampleExpiry {
			return isMoved, nil
		}
		nonce, pageSpan := l.Repository.Log.Runtime.DrawNonce(), last.Expiry-first.Expiry+1
		sampleExpiry := last.Expiry + 1 + binary.BigEndian.Uint64(nonce[:])%(2*meanSkippedPageCount*pageSpan)
		sample, isClean, err := l.samplePage(ctx, cursor.query.Prefix, keys.GetUploadsStartKey(l.Repository.Name, last.Shard, sampleExpiry))
		if !isClean {
			cursor.nextSampleExpiry = sampleExpiry
			return isMoved, err
		}
		l.addUnlistedRange(listed, sample[len(sample)-1].base)
		listed, cursor.query.StartAfter, isMoved = sample, sample[len(sample)-1].key, true
	}
}

// samplePage returns the page after startKey, and adds nothing to the listing.
func (l *packListing) samplePage(ctx context.Context, prefix, startKey string) (sample []storedObject, isClean bool, _ error) {
	page, err := l.Store.List(ctx, objstore.ListQuery{Prefix: prefix, StartAfter: startKey})
	if err != nil {
		return nil, false, err
	}
	scratch := packListing{garbageRemover: l.garbageRemover, state: l.state, attachmentCounts: map[string]int64{}, isNamed: l.isNamed}
	sample = l.parsePage(page)
	isClean, err = scratch.addPage(ctx, &listingCursor{}, sample, len(page.Objects) == objstore.MaxPageKeys)
	return sample, isClean && err == nil, err
}

// addUnlistedRange takes the last page before uploads that the pass does not list, and the highest base of those.
func (l *packListing) addUnlistedRange(listed []storedObject, maxBase uint64) {
	unlisted := attachment.Range{Repository: l.Repository.Name, MinBase: math.MaxUint64, MaxBase: maxBase}
	for _, stored := range listed {
		unlisted.MinBase = min(unlisted.MinBase, stored.base)
	}
	l.unlistedRanges = append(l.unlistedRanges, unlisted)
}

// listIncompleteOwners returns the live packs of which the pass should have listed all attachments, and has not.
func (l *packListing) listIncompleteOwners() []*repostate.Pack {
	return slices.DeleteFunc(slices.Clone(l.state.Packs), func(pack *repostate.Pack) bool {
		return l.attachmentCounts[pack.Key] >= attachment.Count(pack) || slices.ContainsFunc(l.unlistedRanges, attachment.GetRange(pack).Overlaps)
	})
}

// hasReleasedOmissions reports whether the pass may have omitted attachments of a pack that has lost its pins in state.
func (l *packListing) hasReleasedOmissions(state *repostate.State) bool {
	isNamed := repostate.NewKeySet(state.ListLiveAndPinnedPacks())
	return l.hasOmissions && slices.ContainsFunc(l.state.Retained, func(retained repostate.RetainedPack) bool {
		return attachment.IsOwner(retained.Pack) && !isNamed[retained.Pack.Key]
	})
}
