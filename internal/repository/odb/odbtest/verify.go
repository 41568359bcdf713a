package odbtest

import (
	"bytes"
	"cmp"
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
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// VerifyPack checks a stored pack:
// its checksums and footer, that every object
// hashes to its ID in the index, and that the commit graph and the bitmaps
// agree with the objects. It returns ErrPackMissing if the pack has been
// deleted. Use a new Cache to be sure that the store is what gets checked.
func VerifyPack(ctx context.Context, view *odb.View, store objstore.Store, listed *repostate.Pack) error {
	blocks := blockcache.New(store, blockcache.Options{MemoryBytes: odb.DefaultMemoryBytes, IdleTimeout: odb.DefaultIdleTimeout})
	defer blocks.Close()
	reader := packreader.New(blocks, nil, packlist.New(view.GetFormat(), []*repostate.Pack{listed}))
	stored, err := reader.OpenPack(0)
	if err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, blockcache.NewSectionReader(ctx, stored.GetTrailerSpan())); err != nil {
		return err
	}
	if err := verifyFooter(ctx, store, listed, stored); err != nil {
		return err
	}
	entries, err := view.ReadEntries(ctx, listed)
	if err != nil {
		return err
	}
	if err := verifyEntries(ctx, stored, entries); err != nil {
		return err
	}
	if err := verifyLookup(ctx, reader, stored, entries); err != nil || stored.Graph == nil {
		return err
	}
	return verifyGraph(ctx, reader, stored, entries)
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

func verifyEntries(ctx context.Context, stored *storedpack.Pack, entries []pack.Entry) error {
	indexed, err := pack.Index(ctx, blockcache.NewSectionReader(ctx, stored.GetPackSpan()), pack.IndexOptions{
		Format: stored.Format, Limits: pack.NoLimits,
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

func verifyLookup(ctx context.Context, reader *packreader.Reader, stored *storedpack.Pack, entries []pack.Entry) error {
	access := reader.Blocks.NewAccess(ctx)
	for position := range entries {
		if at, err := reader.Locator.Locate(access, &entries[position].ID, &storedpack.Row{}); int(at) != position {
			return cmp.Or(err, stored.NewDamageError("the lookup table or the filter lacks %s", entries[position].ID))
		}
	}
	return nil
}

// verifyGraph compares the stored graph with the objects.
func verifyGraph(ctx context.Context, reader *packreader.Reader, stored *storedpack.Pack, entries []pack.Entry) error {
	var commits []packlist.Location
	access := reader.Blocks.NewAccess(ctx)
	for position := range packlist.Location(len(entries)) {
		if entries[position].Type == object.TypeCommit {
			commits = append(commits, position)
			if err := verifyCommit(access, reader, stored, position); err != nil {
				return err
			}
		}
	}
	err := reach.ComputeChanges(ctx, reader, commits, func(index int, changes reach.ChangeList) error {
		return verifyChanges(reader.Blocks.NewAccess(ctx), stored, commits[index], changes)
	})
	for position := packlist.Location(0); err == nil && position < stored.ObjectCount; position++ {
		err = verifyBitmap(ctx, reader, stored, position)
	}
	return err
}

func verifyCommit(access *blockcache.Access, reader *packreader.Reader, stored *storedpack.Pack, position packlist.Location) error {
	recorded, err := reader.Commits.Read(access, position)
	if err != nil {
		return err
	}
	parsed, err := reader.Commits.Parse(access, position)
	if err != nil {
		return err
	}
	isValid := recorded.Tree == parsed.Tree && recorded.Time == parsed.Time && slices.Equal(recorded.Parents, parsed.Parents)
	for _, id := range parsed.Parents {
		parent, err := readCommitByID(access, reader, id)
		if err != nil && !errors.Is(err, odb.ErrNotFound) {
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
func verifyChanges(access *blockcache.Access, stored *storedpack.Pack, position packlist.Location, expected reach.ChangeList) error {
	var record storedpack.Commit
	if _, err := stored.ReadCommit(access, position, &record); err != nil || !record.HasChanges || expected.IsIncomplete {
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
	for _, id := range expected.IDs {
		isExpected[id] = true
	}
	if !maps.Equal(isRecorded, isExpected) {
		return stored.NewDamageError("the change list at position %d differs from the commit's trees", position)
	}
	return nil
}

// verifyBitmap compares an object's bitmap, if it has one, with a walk that uses no bitmap.
func verifyBitmap(ctx context.Context, reader *packreader.Reader, stored *storedpack.Pack, position packlist.Location) error {
	bitmap, err := stored.ReadBitmap(reader.Blocks.NewAccess(ctx), position)
	if bitmap == nil {
		return err
	}
	reachable, err := listReachableLocations(reader.Blocks.NewAccess(ctx), reader, position)
	if bitmap.Maximum() >= stored.ObjectCount && errors.Is(err, odb.ErrNotFound) {
		return nil // Its members in other packs are compared by the tests of whole histories.
	}
	if errors.Is(err, odb.ErrNotFound) || err == nil && !reachable.Equals(bitmap) {
		return stored.NewDamageError("the bitmap at position %d differs from the reachable objects", position)
	}
	return err
}

// listReachableLocations parses every object that is reachable from root.
func listReachableLocations(access *blockcache.Access, reader *packreader.Reader, root packlist.Location) (*roaring.Bitmap, error) {
	var row storedpack.Row
	reachable := roaring.BitmapOf(root)
	for queue := []packlist.Location{root}; len(queue) > 0; queue = queue[1:] {
		content, err := reader.Contents.Read(access, queue[0])
		if err := cmp.Or(err, reader.ReadRow(access, queue[0], &row)); err != nil {
			return nil, err
		}
		err = object.VisitReferences(reader.Packs.Format, row.Type, content, func(id object.ID, _ object.Type) error {
			at, err := reader.Locator.RequireLocation(access, id, &row)
			if err == nil && reachable.CheckedAdd(at) {
				queue = append(queue, at)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return reachable, nil
}

func readCommitByID(access *blockcache.Access, reader *packreader.Reader, id object.ID) (odb.Commit, error) {
	at, err := reader.Locator.RequireLocation(access, id, &storedpack.Row{})
	if err != nil {
		return odb.Commit{}, err
	}
	return reader.Commits.Read(access, at)
}
