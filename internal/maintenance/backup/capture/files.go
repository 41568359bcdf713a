package capture

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// minResumedSize is the size of the files from which one listing for the blobs of an interrupted attempt pays off.
const minResumedSize = 256 << 10

// sourcePin identifies a pin in the log of source.
type sourcePin struct {
	source reponame.Name
	pinID  uint64
	// keepsLFSPrefixes means that the snapshot has the pin, but only for Git LFS objects.
	keepsLFSPrefixes bool
}

// fileSet copies the files of one repository.
type fileSet struct {
	engine *transfer.Engine
	source objstore.Store
	writer archive.Writer
	name   reponame.Name
	// missingPins names the pins of this repository that the snapshot lacks. It copies the files that they covered.
	missingPins []sourcePin
	// lfsObjectSizes has, by key, each Git LFS object that the log has registered. A state omits those of deleted repositories.
	lfsObjectSizes archive.LFSObjectSizes
	// attachments has, by the key of its owner, each attachment list that has been read.
	attachments map[string][]attachment.Attachment
	// recordTimes has the last listed modification time of each purge record. Unlike other files, a deleted one may be stored again.
	recordTimes map[string]time.Time
	// required is the result of the last copyFiles.
	required []archive.File

	mutex sync.Mutex
	// blobs has, by key, each file of the former manifest, and each that was copied since.
	blobs map[string]archive.BlobRef
	// losses has the error of each file that was absent or damaged before the last read of the log.
	losses map[string]error
}

func newFileSet(
	engine *transfer.Engine, source objstore.Store, writer archive.Writer, name reponame.Name, files []archive.File,
) *fileSet {
	s := &fileSet{
		engine: engine, source: source, writer: writer, name: name,
		lfsObjectSizes: archive.LFSObjectSizes{}, blobs: map[string]archive.BlobRef{}, losses: map[string]error{},
		attachments: map[string][]attachment.Attachment{}, recordTimes: map[string]time.Time{},
	}
	for _, file := range files {
		if s.blobs[file.Key] = file.Blob; strings.HasPrefix(file.Key, keys.LFSRoot) {
			s.lfsObjectSizes[file.Key] = archive.Registration{Size: file.Blob.Size, Slot: math.MaxUint64}
		}
	}
	return s
}

// copyFiles copies the files of state that the backup lacks. Unless isComplete, one of them was
// absent or damaged, and the caller must call it again with a state that it reads afterwards.
func (s *fileSet) copyFiles(ctx context.Context, state *repostate.State) (isComplete bool, _ error) {
	recordSizes, err := s.listPurgeRecords(ctx, state)
	if err != nil {
		return false, err
	}
	lossCount := len(s.losses)
	objects, err := s.listRequiredObjects(ctx, state, recordSizes)
	if err != nil {
		return false, err
	}
	if err := s.adoptWrittenBlobs(ctx, s.listUncopied(objects)); err != nil {
		return false, err
	}
	if lossCount == 0 {
		err = s.copyEach(ctx, s.listUncopied(objects))
	} else {
		err = s.downloadAllThenUpload(ctx, s.listUncopied(objects))
	}
	s.required = nil
	for _, object := range objects {
		blob := cmp.Or(s.blobs[object.Key], archive.BlobRef{Size: object.MinSize})
		s.required = append(s.required, archive.File{Key: object.Key, Blob: blob})
	}
	return len(s.losses) == lossCount, err
}

// listRequiredObjects returns the files of state and those of sizes, ordered by key.
func (s *fileSet) listRequiredObjects(ctx context.Context, state *repostate.State, sizes map[string]int64) (objects []transfer.Object, _ error) {
	var packs []*repostate.Pack
	for _, file := range s.lfsObjectSizes.ListProtectedFiles(state) {
		if _, isKnown := s.blobs[file.Key]; isKnown || !s.isCapturedBySource(state, file.Pack) {
			sizes[file.Key], packs = file.Size, append(packs, file.Pack)
		}
	}
	if err := s.loadAttachments(ctx, packs); err != nil {
		return nil, err
	}
	for _, owner := range packs {
		for _, attached := range s.attachments[owner.Key] {
			sizes[attached.Key] = attached.Size
		}
	}
	for _, key := range slices.Sorted(maps.Keys(sizes)) {
		objects = append(objects, transfer.NewObject(key, sizes[key]))
	}
	return objects, nil
}

// isCapturedBySource reports whether protected is inherited, and covered by a pin that the snapshot has.
func (s *fileSet) isCapturedBySource(state *repostate.State, protected *repostate.Pack) bool {
	return slices.ContainsFunc(state.Sources, func(source repostate.Source) bool {
		return source.AddedAt == protected.AddedAt && !slices.ContainsFunc(s.missingPins, func(pin sourcePin) bool {
			return pin.source == source.Name && pin.pinID == source.PinID && (!pin.keepsLFSPrefixes || !protected.IsLFSPrefix())
		})
	})
}

// listPurgeRecords returns their sizes by key. Only a repository that has discarded objects has any.
func (s *fileSet) listPurgeRecords(ctx context.Context, state *repostate.State) (map[string]int64, error) {
	sizes := make(map[string]int64)
	if state.LastDiscardSlot == 0 && state.ValidationFloor == 0 {
		return sizes, nil
	}
	for info, err := range objstore.ListAll(ctx, s.source, objstore.ListQuery{Prefix: keys.GetPrefix(keys.PurgesRoot, s.name)}) {
		if err != nil {
			return nil, err
		}
		if !s.recordTimes[info.Key].Equal(info.ModifiedAt) {
			delete(s.losses, info.Key)
		}
		sizes[info.Key], s.recordTimes[info.Key] = info.Size, info.ModifiedAt
	}
	return sizes, nil
}

func (s *fileSet) listUncopied(objects []transfer.Object) []transfer.Object {
	return slices.DeleteFunc(slices.Clone(objects), func(object transfer.Object) bool {
		return !s.blobs[object.Key].IsZero() || s.losses[object.Key] != nil
	})
}

// adoptWrittenBlobs uses the copies of objects that an interrupted or concurrent attempt has stored.
func (s *fileSet) adoptWrittenBlobs(ctx context.Context, objects []transfer.Object) error {
	totalSize := int64(0)
	for _, object := range objects {
		totalSize += object.MinSize
	}
	if totalSize < minResumedSize || len(s.losses) > 0 {
		return nil
	}
	written, err := s.writer.ListWrittenBlobs(ctx)
	for _, object := range objects {
		if blob, found := written[object.Hash]; found {
			s.blobs[object.Key] = blob
		}
	}
	return err
}

func (s *fileSet) copyEach(ctx context.Context, objects []transfer.Object) error {
	return parallel.ForEach(ctx, transfer.NewRequestPool(), objects, func(ctx context.Context, object transfer.Object) error {
		upload := func(content *io.SectionReader) error { return s.uploadObject(ctx, object, content) }
		return s.recordLoss(object, s.engine.CopyObject(ctx, s.source, object, upload))
	})
}

// downloadAllThenUpload copies what replaced the files that collection has deleted. It waits neither for memory nor
// for the backup before it has them all. So it outruns the next repack, which must also read them, and then write its output.
func (s *fileSet) downloadAllThenUpload(ctx context.Context, objects []transfer.Object) error {
	type download struct {
		object transfer.Object
		spool  *pack.Spool
	}
	pool := transfer.NewRequestPool()
	downloads, err := parallel.Map(ctx, pool, objects, func(ctx context.Context, object transfer.Object) (download, error) {
		spool, err := s.engine.DownloadObject(ctx, s.source, object)
		return download{object, spool}, s.recordLoss(object, err)
	})
	downloads = slices.DeleteFunc(downloads, func(done download) bool { return done.spool == nil })
	for _, done := range downloads {
		defer done.spool.Close()
	}
	if err != nil {
		return err
	}
	return parallel.ForEach(ctx, pool, downloads, func(ctx context.Context, done download) error {
		return s.uploadObject(ctx, done.object, done.spool.NewReader())
	})
}

func (s *fileSet) uploadObject(ctx context.Context, object transfer.Object, content *io.SectionReader) error {
	blob, err := s.writer.WriteContent(ctx, object.Hash, content)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.blobs[object.Key] = blob
	return err
}

// recordLoss returns err, unless that means that object is absent or damaged.
func (s *fileSet) recordLoss(object transfer.Object, err error) error {
	if !transfer.IsLost(err) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.losses[object.Key] = err
	return nil
}

// describeLoss returns the Entry.Problem for the required files that have no blob.
func (s *fileSet) describeLoss() string {
	lost := slices.DeleteFunc(slices.Clone(s.required), func(file archive.File) bool { return !file.Blob.IsZero() })
	if len(lost) == 0 {
		return ""
	}
	return fmt.Sprintf("the store has lost %d of its files: %v", len(lost), s.losses[lost[0].Key])
}
