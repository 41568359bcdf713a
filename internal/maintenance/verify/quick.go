package verify

import (
	"context"
	"errors"
	"strings"

	"github.com/veltrane/packlog/internal/repository/protection"
)

// checkPacksAreListed is the check of the packs that reads only their attachment lists: each file must be stored, with at least its size.
func (c *checker) checkPacksAreListed(ctx context.Context) error {
	c.report.PackCount = len(c.state.Packs)
	storedSizes, isListed := make(map[string]int64), make(map[string]bool)
	files, err := protection.ListFiles(ctx, c.Store, c.state)
	lostLists, hasLostLists := errors.AsType[protection.LostListsError](err)
	if hasLostLists {
		files = protection.ListNamedFiles(c.state)
	} else if err != nil {
		return err
	}
	for _, file := range files {
		if strings.HasSuffix(file.Key, "/") {
			continue
		}
		if prefix := strings.Join(strings.SplitAfter(file.Key, "/")[:3], ""); !isListed[prefix] { // ROOT/NAMESPACE/NAME/
			if err := c.listSizes(ctx, prefix, storedSizes); err != nil {
				return err
			}
			isListed[prefix] = true
		}
		var description string
		if file.Key != file.Pack.Key {
			description = "attachment " + file.Key + ": "
		}
		if size, found := storedSizes[file.Key]; !found {
			c.addProblem("pack", file.Pack.Key, "%smissing", description)
		} else if size < file.Size {
			c.addProblem("pack", file.Pack.Key, "%shas %d bytes, expected at least %d", description, size, file.Size)
		} else if lostLists[file.Key] != nil {
			c.addProblem("pack", file.Key, "%v", lostLists[file.Key])
		}
	}
	return nil
}
