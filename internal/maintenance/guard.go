package maintenance

import (
	"context"

	"github.com/veltrane/packlog/internal/repository"
)

// GuardWrites calls write, which stores packs outside uploads/ and then commits them.
// If it fails or crashes, a due marker leads a sweep to those packs.
func (m *Maintainer) GuardWrites(ctx context.Context, repo *repository.Repository, write func() error) error {
	markerKey, err := m.putGuardMarker(ctx, repo)
	if err == nil {
		err = write()
	}
	if err != nil {
		return err
	}
	return m.options.Store.Delete(ctx, markerKey)
}
