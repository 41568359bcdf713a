package verify

import (
	"bytes"
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ClonePackReadSize is the most bytes that CheckClonePack holds at a time.
const ClonePackReadSize = readSize

func (c *checker) checkClonePacks(ctx context.Context) error {
	damagedKeys, err := ListDamagedClonePacks(ctx, c.Store, c.name, c.log)
	for _, key := range damagedKeys {
		c.addProblem("pack", key, "this copy for large clones fails its checksum; no data is lost, and 'packlog gc %s' deletes it", c.name)
	}
	return err
}

// ListDamagedClonePacks reads every clone pack of the repository name, and returns the keys of those that fail the checksum in their key.
func ListDamagedClonePacks(ctx context.Context, store objstore.Store, name reponame.Name, log *repolog.Log) (damagedKeys []string, _ error) {
	for info, err := range objstore.ListAll(ctx, store, objstore.ListQuery{Prefix: keys.GetDerivedKey(name, keys.ClonePack, "")}) {
		if err != nil {
			return nil, err
		}
		file, isCloneFile := keys.ParseCloneKey(info.Key)
		if !isCloneFile || file.Type != keys.CloneContent {
			continue
		}
		if err := CheckClonePack(ctx, log, info, file.ID); errors.Is(err, repostate.ErrDamaged) {
			damagedKeys = append(damagedKeys, info.Key)
		} else if err != nil && !errors.Is(err, objstore.ErrNotFound) {
			return nil, err
		}
	}
	return damagedKeys, nil
}

// CheckClonePack returns repostate.ErrDamaged unless both the trailer and the hash of the other bytes equal checksum.
func CheckClonePack(ctx context.Context, log *repolog.Log, info objstore.ObjectInfo, checksum string) error {
	format := object.SHA1 // The pack may belong to a former repository of the name, with another format.
	if len(checksum) == 2*object.SHA256.Size() {
		format = object.SHA256
	}
	hash, trailerOffset := format.NewHash(), info.Size-int64(format.Size())
	if trailerOffset < 0 {
		return repostate.ErrDamaged
	}
	for offset := int64(0); offset < trailerOffset; offset += readSize {
		data, err := log.Store.ReadDerivedObject(ctx, info.Key, objstore.Range{Offset: offset, Length: min(readSize, trailerOffset-offset)})
		if err != nil {
			return err
		}
		hash.Write(data)
	}
	trailer, err := log.Store.ReadDerivedObject(ctx, info.Key, objstore.Range{Offset: trailerOffset, Length: int64(format.Size())})
	if err == nil && (!bytes.Equal(trailer, hash.Sum(nil)) || object.NewID(trailer).String() != checksum) {
		return repostate.ErrDamaged
	}
	return err
}
