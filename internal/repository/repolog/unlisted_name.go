package repolog

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// reservedDirectory is the name of the directories that versitygw omits from listings, at any depth.
const reservedDirectory = ".sgwtmp"

// CheckNameIsListed rejects the first repository of a name that the store does not list. Collection and backups would omit it.
func (l *Log) CheckNameIsListed(ctx context.Context) (repostate.Verdict, error) {
	if path.Base(string(l.Store.Name)) != reservedDirectory {
		return repostate.Verdict{}, nil
	}
	if state, err := l.ReadState(ctx, Fresh); err != nil || state.Status != repostate.Absent {
		return repostate.Verdict{}, err
	}
	prefix := objstore.NewProbeKeyPrefix() + "name/"
	key := prefix + reservedDirectory + "/key"
	if err := l.Store.Bucket.Put(objstore.DisableHedging(ctx), key, objstore.NewBody(nil)); err != nil {
		return repostate.Verdict{}, err
	}
	for _, err := range objstore.ListAll(ctx, l.Store.Bucket, objstore.ListQuery{Prefix: prefix}) {
		return repostate.Verdict{}, errors.Join(err, l.Store.Bucket.Delete(ctx, key))
	}
	if err := l.Store.Bucket.Delete(ctx, key); err != nil {
		return repostate.Verdict{}, err
	}
	return repostate.Verdict{Code: repostate.Invalid, Message: fmt.Sprintf("the object store reserves the name %q; choose another repository name", reservedDirectory)}, nil
}
