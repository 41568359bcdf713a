package job

import (
	"context"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// GuardWrites calls write, which stores packs outside uploads/ and then commits them.
// If it fails or crashes, a due marker leads a sweep to those packs.
func (e *Environment) GuardWrites(ctx context.Context, repo *repository.Repository, write func() error) error {
	markerKey, err := e.PutGuardMarker(ctx, repo)
	if err == nil {
		err = write()
	}
	if err != nil {
		return err
	}
	return e.Store.Delete(ctx, markerKey)
}

// guardSuffix ends the nonce of a marker that covers a write in progress.
const guardSuffix = "-guard"

func (e *Environment) PutDueMarker(ctx context.Context, repo *repository.Repository, dueAt time.Time) error {
	return e.Store.Put(ctx, keys.GetDueKey(dueAt, repo.Name, repo.Log.Runtime.DrawNonce()), objstore.NewBody(nil))
}

// PutGuardMarker precedes a write outside uploads/. A collection that runs before that
// write cannot see it, so only the writer deletes the marker before it is due.
func (e *Environment) PutGuardMarker(ctx context.Context, repo *repository.Repository) (key string, err error) {
	key = NewGuardKey(repo, e.Clock.ReadTime())
	return key, e.Store.Put(ctx, key, objstore.NewBody(nil))
}

// NewGuardKey returns the key of a marker of PutGuardMarker that is written at now.
func NewGuardKey(repo *repository.Repository, now time.Time) string {
	return keys.GetDueKey(now.Add(DefaultGrace), repo.Name, repo.Log.Runtime.DrawNonce()) + guardSuffix
}

// PutPurgeMarker covers the writes that are in flight during a purge. It has no nonce, so the purges of
// one minute share it. That is safe because nobody deletes it before it is due.
func (e *Environment) PutPurgeMarker(ctx context.Context, name reponame.Name) error {
	return e.Store.Put(ctx, keys.GetDueKey(e.Clock.ReadTime().Add(DefaultGrace), name, [8]byte{})+guardSuffix, objstore.NewBody(nil))
}

func (e *Environment) IsPendingGuard(key string) bool {
	return strings.HasSuffix(key, guardSuffix) && !e.IsMarkerDue(key)
}

func (e *Environment) ListDueMarkers(ctx context.Context, name reponame.Name) ([]string, error) {
	var storeKeys []string
	for info, err := range objstore.ListAll(ctx, e.Store, objstore.ListQuery{Prefix: keys.DueRoot}) {
		if err != nil {
			return nil, err
		}
		if _, repository, ok := keys.ParseDueKey(info.Key); ok && repository == name {
			storeKeys = append(storeKeys, info.Key)
		}
	}
	return storeKeys, nil
}

func (e *Environment) IsMarkerDue(key string) bool {
	dueAt, _, _ := keys.ParseDueKey(key)
	return !dueAt.After(e.Clock.ReadTime())
}
