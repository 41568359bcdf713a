package bench

import (
	"context"
	"fmt"
	"os"
)

// Generate writes a generated repository to disk.
type Generate struct {
	Directory string `arg:"" type:"path" help:"The bare repository to create. It must not exist."`
}

// Run generates the repository. It starts no server.
func (w *Generate) Run(ctx context.Context, h *Harness) error {
	if err := os.Mkdir(w.Directory, 0o750); err != nil {
		return fmt.Errorf("create the output directory: %w", err)
	}
	repository, err := h.createRepository(ctx, "monorepo", h.options.Seed)
	if err != nil {
		return err
	}
	h.logf("seed %d: indexing %s", h.options.Seed, repository)
	return repository.WriteBare(ctx, w.Directory)
}
