package verify

import (
	"context"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/repository/protection"
)

// checkPacksAreListed is the check of the packs that reads none: each must be stored, with at least its size.
func (c *checker) checkPacksAreListed(ctx context.Context) error {
	c.report.PackCount = len(c.state.Packs)
	storedSizes, isListed := make(map[string]int64), make(map[string]bool)
	files, err := protection.ListFiles(ctx, c.Store, c.state)
	if err != nil {
		return err
	}
	for _, pack := range slices.DeleteFunc(files, func(file protection.File) bool { return strings.HasSuffix(file.Key, "/") }) {
		if prefix := strings.Join(strings.SplitAfter(pack.Key, "/")[:3], ""); !isListed[prefix] { // ROOT/NAMESPACE/NAME/
			if err := c.listSizes(ctx, prefix, storedSizes); err != nil {
				return err
			}
			isListed[prefix] = true
		}
		if size, found := storedSizes[pack.Key]; !found {
			c.addProblem("pack", pack.Key, "missing")
		} else if size < pack.Size {
			c.addProblem("pack", pack.Key, "has %d bytes, expected at least %d", size, pack.Size)
		}
	}
	return nil
}
