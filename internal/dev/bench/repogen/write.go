package repogen

import (
	"context"
	"fmt"

	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
)

// WriteBare stores r as a bare repository at directory, with the packed refs, commit graph and bitmaps that git gc writes.
func (r *Repository) WriteBare(ctx context.Context, directory string) error {
	git, err := stockgit.InitBare(ctx, directory)
	if err != nil {
		return err
	}
	if err := git.AddPack(ctx, r.Pack, "--rev-index"); err != nil {
		return err
	}
	var commands []byte
	for _, ref := range r.Refs {
		commands = fmt.Appendln(commands, "create", ref.Name, ref.ID)
	}
	if _, err := git.RunWithInput(ctx, commands, "update-ref", "--stdin"); err != nil {
		return err
	}
	for _, arguments := range [][]string{{"pack-refs", "--all"}, {"commit-graph", "write", "--reachable"}, {"multi-pack-index", "write", "--bitmap"}} {
		if _, err := git.Run(ctx, arguments...); err != nil {
			return err
		}
	}
	return nil
}
