package job

import (
	"context"
	"io"

	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// CheckPackContent verifies the block checksums of the entries of pack, and of those that its pointers locate.
func CheckPackContent(ctx context.Context, objects *odb.View, pack *repostate.Pack) error {
	content, err := objects.OpenPack(ctx, pack)
	if err == nil {
		_, err = io.Copy(io.Discard, content)
	}
	if err == nil {
		err = objects.CheckAttachedEntries(ctx, pack)
	}
	return err
}
