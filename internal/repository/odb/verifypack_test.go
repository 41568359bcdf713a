package odb

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// VerifyPack is the oracle of this package's tests. It checks a stored pack:
// its checksums and footer, that every object
// hashes to its ID in the index, and that the commit graph and the bitmaps
// agree with the objects. It returns ErrPackMissing if the pack has been
// deleted. Use a new Cache to be sure that the store is what gets checked.
func (s *Snapshot) VerifyPack(ctx context.Context, store objstore.Store, listed *repostate.Pack) error {
	v := s.openSinglePack(listed).current.Load()
	stored, err := v.openPack(0)
	if err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, blockcache.NewSectionReader(ctx, stored.GetTrailerSpan())); err != nil {
		return err
	}
	if err := verifyFooter(ctx, store, listed, stored); err != nil {
		return err
	}
	entries, err := s.ReadEntries(ctx, listed)
	if err != nil {
		return err
	}
	if err := s.verifyEntries(ctx, stored, entries); err != nil {
		return err
	}
	if err := verifyLookup(ctx, v, stored, entries); err != nil || stored.Graph == nil {
		return err
	}
	return verifyGraph(ctx, v, stored, entries)
}

func verifyFooter(ctx context.Context, store objstore.Store, listed *repostate.Pack, stored *storedpack.Pack) error {
	offset := stored.Checksums.GetFileSize()
	footer, err := store.Get(ctx, listed.Key, objstore.Range{Offset: offset, Length: listed.Size - offset})
	switch {
	case errors.Is(err, objstore.ErrNotFound):
		return &blockcache.MissingError{Key: listed.Key}
	case err != nil:
		return fmt.Errorf("read pack %s: %w", listed.Key, err)
	case !bytes.Equal(footer, storedpack.EncodeFooter(listed.Summary)):
		return stored.NewDamageError("the footer differs from the summary in the log")
	}
	return nil
}

func (s *Snapshot) verifyEntries(ctx context.Context, stored *storedpack.Pack, entries []pack.Entry) error {
	indexed, err := pack.Index(ctx, blockcache.NewSectionReader(ctx, stored.GetPackSpan()), pack.IndexOptions{
		Format: stored.Format, Limits: pack.NoLimits, SpoolDirectory: s.cache.options.Directory,
	})
	var missingBase *pack.MissingBaseError
	if errors.Is(err, pack.ErrCorrupt) || errors.As(err, &missingBase) {
		return stored.NewDamageError("%w", err)
	} else if err != nil {
		return err
	}
	if !slices.Equal(indexed.Entries, entries) {
		err = stored.NewDamageError("the index differs from the entries")
	}
	return errors.Join(err, indexed.Spool.Close())
}

func verifyLookup(ctx context.Context, v *view, stored *storedpack.Pack, entries []pack.Entry) error {
	var row storedpack.Row
	return v.reader.RunBatch(ctx, len(entries), func(access *blockcache.Access, position int) error {
		at, err := v.locate(access, &entries[position].ID, &row)
		if err == nil && int(at) != position {
			return stored.NewDamageError("the lookup table or the filter lacks %s", entries[position].ID)
		}
		return err
	})
}

// verifyGraph compares the stored graph with the objects.
func verifyGraph(ctx context.Context, v *view, stored *storedpack.Pack, entries []pack.Entry) error {
	v.derived = nil
	var commits []location
	access := v.reader.NewAccess(ctx)
	for position := range location(len(entries)) {
		if entries[position].Type == object.TypeCommit {
			commits = append(commits, position)
			if err := verifyCommit(access, v, stored, position); err != nil {
				return err
			}
		}
	}
	err := v.computeChanges(ctx, commits, func(index int, changes changeList) error {
		return verifyChanges(v.reader.NewAccess(ctx), stored, commits[index], changes)
	})
	for position := location(0); err == nil && position < stored.ObjectCount; position++ {
		err = verifyBitmap(ctx, v, stored, position, entries[position].Type)
	}
	return err
}

func verifyCommit(access *blockcache.Access, v *view, stored *storedpack.Pack, position location) error {
	recorded, err := v.readCommit(access, position)
	if err != nil {
		return err
	}
	parsed, err := v.parseCommit(access, position)
	if err != nil {
		return err
	}
	isValid := recorded.Tree == parsed.Tree && recorded.Time == parsed.Time && slices.Equal(recorded.Parents, parsed.Parents)
	for _, id := range parsed.Parents {
		parent, err := v.readCommitByID(access, id)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
		isValid = isValid && (recorded.Generation == 0 || recorded.Generation > parent.Generation)
	}
	if !isValid {
		return stored.NewDamageError("the commit record at position %d differs from the commit", position)
	}
	return nil
}

// verifyChanges checks a stored change list if it can be computed from this pack alone.
func verifyChanges(access *blockcache.Access, stored *storedpack.Pack, position location, expected changeList) error {
	var record storedpack.Commit
	if _, err := stored.ReadCommit(access, position, &record); err != nil || !record.HasChanges || expected.isIncomplete {
		return err
	}
	isRecorded := map[object.ID]bool{}
	for _, reference := range record.Changes {
		id, err := stored.ReadReference(access, reference)
		if err != nil {
			return err
		}
		isRecorded[id] = true
	}
	isExpected := map[object.ID]bool{}
	for _, id := range expected.ids {
		isExpected[id] = true
	}
	if !maps.Equal(isRecorded, isExpected) {
		return stored.NewDamageError("the change list at position %d differs from the commit's trees", position)
	}
	return nil
}

// verifyBitmap compares an object's bitmap, if it has one, with a walk that uses no bitmap.
func verifyBitmap(ctx context.Context, v *view, stored *storedpack.Pack, position location, objectType object.Type) error {
	bitmap, err := stored.ReadBitmap(v.reader.NewAccess(ctx), position)
	if bitmap == nil {
		return err
	}
	set := &ObjectSet{view: v, members: roaring.New()}
	walk := set.newWalk(nil)
	visit := walk.visitTreeEntries
	if objectType == object.TypeCommit {
		visit = func(access *blockcache.Access, at location) error { return walk.visitCommit(access, at, &walk.next) }
	}
	err = walk.finish(ctx, walk.walkLevels(ctx, objectList{locations: []location{position}}, visit))
	if errors.Is(err, ErrNotFound) || err == nil && !set.members.Equals(bitmap) {
		return stored.NewDamageError("the bitmap at position %d differs from the reachable objects", position)
	}
	return err
}
