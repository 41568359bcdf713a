package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxConcurrentAttachments bounds the attachments of one pack that are read at once, each in ranges of readSize.
const maxConcurrentAttachments = 8

// A problem of an attachment has its owner as the subject: that pack is the one to repack, prune or restore.

// checkAttachmentHashes is checkContentHash for each attachment of owner. It returns the list, or nil if that is lost.
func (c *checker) checkAttachmentHashes(ctx context.Context, owner *repostate.Pack) ([]attachment.Attachment, error) {
	list, err := attachment.ReadList(ctx, c.Store, owner)
	if attachment.IsListLost(err) {
		c.addProblem("pack", owner.Key, "%v", err)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return list, parallel.ForEach(ctx, parallel.NewPool(maxConcurrentAttachments), list, func(ctx context.Context, attached attachment.Attachment) error {
		problem, err := c.findContentProblem(c.newKeyReader(ctx, attached.Key))
		if problem != "" {
			c.addProblem("pack", owner.Key, "attachment %s: %s", attached.Key, problem)
		}
		return err
	})
}

// checkAttachments also requires that each pointer of owner, an intact pack, locates its blob in a listed attachment.
func (c *checker) checkAttachments(ctx context.Context, objects *odb.View, owner *repostate.Pack) error {
	problemCount := len(c.report.Problems)
	list, err := c.checkAttachmentHashes(ctx, owner)
	if err != nil || len(list) == 0 || len(c.report.Problems) > problemCount {
		return err
	}
	entries, err := objects.ReadEntries(ctx, owner)
	var pointers map[uint32]*attachment.Pointer
	if err == nil {
		pointers, err = objects.ReadPointers(ctx, owner)
	}
	if err == nil {
		err = parallel.ForEach(ctx, parallel.NewPool(maxConcurrentAttachments), slices.Sorted(maps.Keys(pointers)), func(ctx context.Context, position uint32) error {
			if pointer := pointers[position]; slices.Contains(list, pointer.Attachment) {
				return c.checkAttachedBlob(ctx, objects.OpenAttachedEntry(ctx, owner.Key, pointer), &entries[position])
			}
			return fmt.Errorf("%w: the attachment list lacks %s", odb.ErrDamaged, pointers[position].Key)
		})
	}
	if isDamage(err) || errors.Is(err, pack.ErrCorrupt) {
		c.addProblem("pack", owner.Key, "%v", err)
		return nil
	}
	return err
}

// checkAttachedBlob returns odb.ErrDamaged unless entry holds the whole blob that expected describes.
func (c *checker) checkAttachedBlob(ctx context.Context, entry io.Reader, expected *pack.Entry) error {
	content := pack.NewChainReader(c.state.Format, nil, func() *pack.Spool { return pack.NewSpool(c.SpoolDirectory) })
	defer content.Close()
	if err := content.AppendEntry(ctx, entry); err != nil {
		return err
	}
	hasher := c.state.Format.NewHash()
	_, _ = fmt.Fprintf(hasher, "%s %d\x00", object.TypeBlob, expected.Size) // A hash never fails.
	if _, err := io.Copy(hasher, content); err != nil {
		return err
	}
	if object.NewID(hasher.Sum(nil)) != expected.ID {
		return fmt.Errorf("%w: the pointer of blob %s locates other content", odb.ErrDamaged, expected.ID)
	}
	return nil
}
