// Package archive defines the stored format of a backup:
//
//	snapshots/<inverted number>               a Snapshot, or nothing once it is removed
//	index/<generation>-<sha256>               an Index, one of its segments, or the revocations
//	data/<repository>/<generation>-<sha256>   a Manifest, a bundle of slots, a checkpoint or a file
//
// The objects under index/ and data/ are blobs, which never change. A snapshot refers to each of its blobs
// by hash, directly or through other blobs. See docs/backup-format.md.
package archive

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"path"
	"strconv"
	"strings"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/s2"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// The top-level prefixes.
const (
	snapshotsRoot = "snapshots/"
	IndexRoot     = "index/"
	DataRoot      = "data/"
)

const formatVersion = 1

// The magic numbers of the frames.
const (
	snapshotMagic = "PLBS"
	indexMagic    = "PLBI"
	segmentMagic  = "PLBE"
	manifestMagic = "PLBM"
	bundleMagic   = "PLBL"
)

// The options are constants, so the constructors cannot fail.
var (
	encoder, _ = cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()
	decoder, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
)

// Archive is a backup in a store.
type Archive struct{ Store objstore.Store }

// Open returns the backup in store. It sends no request.
func Open(store objstore.Store) Archive { return Archive{Store: objstore.ConfirmListings(store)} }

// BlobRef identifies a blob within its Directory.
type BlobRef struct {
	_ struct{} `cbor:",toarray"`
	// Generation is the number of the snapshot for which the blob was written, or 0 if there is no blob.
	Generation uint64
	Hash       [sha256.Size]byte
	Size       int64
}

// IsZero reports whether r refers to no blob.
func (r BlobRef) IsZero() bool { return r.Generation == 0 }

func (r BlobRef) getName() string { return fmt.Sprintf("%x-%x", r.Generation, r.Hash) }

// ParseBlob returns the reference to a listed blob. It returns false for a key that packlog does not write.
func ParseBlob(info objstore.ObjectInfo) (BlobRef, bool) {
	name := path.Base(info.Key)
	generationDigits, hashDigits, _ := strings.Cut(name, "-")
	ref := BlobRef{Size: info.Size}
	ref.Generation, _ = strconv.ParseUint(generationDigits, 16, 64)
	hash, _ := hex.DecodeString(hashDigits)
	copy(ref.Hash[:], hash)
	return ref, !ref.IsZero() && name == ref.getName()
}

// Directory holds the blobs of the index, or those of one repository. No blob is shared between directories.
type Directory struct {
	store  objstore.Store
	prefix string
}

// OpenIndex returns the directory of the index.
func (a Archive) OpenIndex() Directory { return Directory{a.Store, IndexRoot} }

// OpenRepository returns the directory of the repository name.
func (a Archive) OpenRepository(name reponame.Name) Directory {
	return Directory{a.Store, keys.GetPrefix(DataRoot, name)}
}

// GetKey returns the key of a blob.
func (d Directory) GetKey(ref BlobRef) string { return d.prefix + ref.getName() }

// GetObject describes a blob to a transfer.Engine.
func (d Directory) GetObject(ref BlobRef) transfer.Object {
	return transfer.Object{Key: d.GetKey(ref), Hash: ref.Hash, MinSize: ref.Size}
}

// ReadBlob returns the verified content of a blob that fits in memory.
func (d Directory) ReadBlob(ctx context.Context, ref BlobRef) ([]byte, error) {
	data, err := d.store.Get(ctx, d.GetKey(ref), objstore.Range{})
	if err == nil && sha256.Sum256(data) != ref.Hash {
		return nil, transfer.NewHashMismatchError(d.GetKey(ref))
	}
	return data, err
}

func (d Directory) readValue(ctx context.Context, ref BlobRef, magic string, value any) error {
	data, err := d.ReadBlob(ctx, ref)
	if err != nil {
		return err
	}
	return decodeFrame(d.GetKey(ref), magic, data, value)
}

// Writer adds blobs of one generation to a Directory.
type Writer struct {
	Directory
	generation uint64
}

// NewWriter returns a Writer for the snapshot with the given number.
func (d Directory) NewWriter(snapshotNumber uint64) Writer { return Writer{d, snapshotNumber} }

// WriteContent stores content, whose SHA-256 is hash.
func (w Writer) WriteContent(ctx context.Context, hash [sha256.Size]byte, content *io.SectionReader) (BlobRef, error) {
	ref := BlobRef{Generation: w.generation, Hash: hash, Size: content.Size()}
	return ref, w.store.Put(ctx, w.GetKey(ref), content)
}

// WriteBlob stores data.
func (w Writer) WriteBlob(ctx context.Context, data []byte) (BlobRef, error) {
	return w.WriteContent(ctx, sha256.Sum256(data), objstore.NewBody(data))
}

// ListWrittenBlobs returns, by hash, the blobs that any attempt to create the snapshot has stored.
func (w Writer) ListWrittenBlobs(ctx context.Context) (map[[sha256.Size]byte]BlobRef, error) {
	refs := make(map[[sha256.Size]byte]BlobRef)
	query := objstore.ListQuery{Prefix: fmt.Sprintf("%s%x-", w.prefix, w.generation)}
	for info, err := range objstore.ListAll(ctx, w.store, query) {
		if err != nil {
			return nil, err
		}
		if ref, ok := ParseBlob(info); ok {
			refs[ref.Hash] = ref
		}
	}
	return refs, nil
}

// encodeFrame returns a frame around value as CBOR in a Snappy block.
func encodeFrame(magic string, value any) []byte {
	body, err := encoder.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err)) // Only a type that CBOR cannot represent fails.
	}
	return frame.Encode(magic, formatVersion, s2.EncodeSnappy(nil, body))
}

func decodeFrame(key, magic string, data []byte, value any) error {
	_, body, err := frame.Decode(magic, formatVersion, formatVersion, data)
	if err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	if body, err = s2.Decode(nil, body); err == nil {
		err = decoder.Unmarshal(body, value)
	}
	if err != nil {
		return fmt.Errorf("%s: %w: %w", key, frame.ErrDamaged, err)
	}
	return nil
}
