package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
)

// Manifest describes one repository at one slot. The zero value is that of a name without a log.
type Manifest struct {
	Log Log `cbor:"1,keyasint"`
	// Files holds the packs and Git LFS objects that are live or pinned in that slot, and the purge records, by key.
	// What a fork has inherited is in the manifest of its source, unless the snapshot lacks the source's pin.
	Files []File `cbor:"2,keyasint,omitempty"`
}

// File is an object of the source whose key holds the SHA-256 of its content.
type File struct {
	_   struct{} `cbor:",toarray"`
	Key string
	// Blob has no generation if the source had lost the object.
	Blob BlobRef
}

// ReadManifest returns the manifest of entry.
func (d Directory) ReadManifest(ctx context.Context, entry Entry) (*Manifest, error) {
	manifest := new(Manifest)
	if entry.Manifest.IsZero() {
		return manifest, nil
	}
	return manifest, d.readValue(ctx, entry.Manifest, manifestMagic, manifest)
}

// WriteManifest stores manifest, and returns entry with the fields that describe it.
func (w Writer) WriteManifest(ctx context.Context, entry Entry, manifest *Manifest) (_ Entry, err error) {
	entry.Manifest, err = w.WriteBlob(ctx, encodeFrame(manifestMagic, manifest))
	entry.BlobCount, entry.ByteCount = 1, entry.Manifest.Size
	for _, ref := range manifest.ListBlobs() {
		entry.BlobCount++
		entry.ByteCount += ref.Size
	}
	return entry, err
}

// VisitBlobs calls visit concurrently for each file that has a blob. An error for which transfer.IsLost
// holds does not stop the other calls. The first one is returned at the end, with the keys of all such files.
func (m *Manifest) VisitBlobs(ctx context.Context, visit func(context.Context, File) error) (lostKeys []string, _ error) {
	losses, err := parallel.Map(ctx, transfer.NewRequestPool(), m.Files, func(ctx context.Context, file File) (loss, _ error) {
		if file.Blob.IsZero() {
			return nil, nil
		}
		err := visit(ctx, file)
		return err, ignoreLoss(err)
	})
	if err != nil {
		return nil, err
	}
	var unread error
	for index, loss := range losses {
		if errors.Is(loss, objstore.ErrCorrupt) { // It takes precedence, since only it may end.
			unread = loss
		}
		if loss != nil {
			lostKeys = append(lostKeys, m.Files[index].Key)
		}
	}
	return lostKeys, cmp.Or(unread, cmp.Or(losses...))
}

// ListLostKeys returns the keys of the files that the source had lost.
func (m *Manifest) ListLostKeys() (fileKeys []string) {
	for _, file := range m.Files {
		if file.Blob.IsZero() {
			fileKeys = append(fileKeys, file.Key)
		}
	}
	return fileKeys
}

// ListBlobs returns the distinct blobs that the manifest refers to.
func (m *Manifest) ListBlobs() []BlobRef {
	isUsed := map[BlobRef]bool{m.Log.Checkpoint: true}
	for _, bundle := range m.Log.Bundles {
		isUsed[bundle.Blob] = true
	}
	for _, file := range m.Files {
		isUsed[file.Blob] = true
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(isUsed)), BlobRef.IsZero)
}
