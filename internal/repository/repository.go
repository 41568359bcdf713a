package repository

import (
	"sync/atomic"

	"github.com/veltrane/packlog/internal/odb"
	"github.com/veltrane/packlog/internal/repolog"
	"github.com/veltrane/packlog/internal/reponame"
	"github.com/veltrane/packlog/internal/repostate"
)

// Repository is a name in the bucket, which need not hold a repository yet.
// It stays usable after the Manager has evicted it.
type Repository struct {
	Name    reponame.Name
	Log     *repolog.Log
	objects *odb.Cache
	// knownBase is nil until a push has used an optimized pack.
	knownBase atomic.Pointer[basePack]
}

// OpenObjects returns the objects of state, which must come from r.Log. It sends no request.
func (r *Repository) OpenObjects(state *repostate.State) *odb.Snapshot {
	return r.objects.OpenSnapshot(state, r.Log.Sync)
}
