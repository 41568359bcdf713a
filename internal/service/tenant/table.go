package tenant

import (
	"context"
	"errors"
	"maps"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/frame"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

const tableMagic, totalMagic, usageVersion = "PLUT", "PLUS", 1

// usageTable caches the sizes of the repositories of one namespace. Each row is checked against a listing
// before it is used, so any process may overwrite the table, and an outdated one costs only reads.
type usageTable struct {
	Rows map[reponame.Name]usageRow `cbor:"1,keyasint"`
	// FileSets holds each set once, however many forks have it.
	FileSets map[uint64]fileSet `cbor:"2,keyasint"`
}

type usageRow struct {
	_ struct{} `cbor:",toarray"`
	// MarkerDigest is that of the markers that were listed before the state was read. It proves nothing unless IsStable.
	MarkerDigest   uint64
	IsStable       bool
	Exists         bool
	ExclusiveBytes int64
	// PackSetID and LFSSetID are keys of FileSets.
	PackSetID, LFSSetID uint64
}

func (t *usageTable) addFileSet(files fileSet) (id uint64) {
	if len(files) > 0 {
		id = files.sortAndHash()
		t.FileSets[id] = files
	}
	return id
}

func (t *usageTable) deleteUnusedFileSets() {
	isUsed := map[uint64]bool{}
	for _, row := range t.Rows {
		isUsed[row.PackSetID], isUsed[row.LFSSetID] = true, true
	}
	maps.DeleteFunc(t.FileSets, func(id uint64, _ fileSet) bool { return !isUsed[id] })
}

// sumUsage counts each shared file once. Every file set must be used.
func (t *usageTable) sumUsage() (usage Usage) {
	for _, row := range t.Rows {
		if usage.Bytes += row.ExclusiveBytes; row.Exists {
			usage.RepositoryCount++
		}
	}
	isCounted := map[uint64]bool{}
	for _, files := range t.FileSets {
		for _, file := range files {
			if !isCounted[file.KeyHash] {
				isCounted[file.KeyHash] = true
				usage.Bytes += file.Size
			}
		}
	}
	usage.nameCount = len(t.Rows)
	return usage
}

// readCached returns the zero value if key is absent or unreadable.
func readCached[Value any](ctx context.Context, store objstore.Store, key, magic string) (value Value, _ error) {
	data, err := objstore.CorruptionCheck{Store: store}.TryGet(ctx, key, objstore.Range{})
	if errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrCorrupt) {
		return value, nil
	} else if err != nil {
		return value, err
	}
	decoder, err := cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()
	if err != nil {
		return value, err
	}
	var decoded Value
	if _, body, err := frame.Decode(magic, usageVersion, usageVersion, data); err == nil && decoder.Unmarshal(body, &decoded) == nil {
		value = decoded
	}
	return value, nil
}

func putCached(ctx context.Context, store objstore.Store, key, magic string, value any) error {
	body, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	return objstore.PutShared(ctx, store, key, objstore.NewBody(frame.Encode(magic, usageVersion, body)))
}
