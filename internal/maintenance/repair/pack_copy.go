package repair

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/process/tempfile"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	maxConcurrentCopies = 16
	// maxConcurrentAttachmentCopies applies to each pack.
	maxConcurrentAttachmentCopies = 4
)

var errHashMismatch = errors.New("the SHA-256 of the content differs from the key")

// copyRevivedPacks adds to reset a copy of each live pack that a lost slot may have removed, because a collector
// that has read that slot may delete the pack at any time. It returns the number of packs that it has tried to copy.
func (p *Plan) copyRevivedPacks(ctx context.Context, reset *repostate.Reset) (copiedCount int, _ error) {
	// A later fence has allowed collectors to delete the copies with a lower base.
	reset.PackCopies = slices.DeleteFunc(reset.PackCopies, func(stored repostate.PackCopy) bool { return stored.Base < p.state.Floor })
	isCopied := map[string]bool{}
	for _, stored := range reset.PackCopies {
		isCopied[stored.SourceKey] = true
	}
	packs := slices.DeleteFunc(slices.Clone(p.state.Packs), func(pack *repostate.Pack) bool {
		return pack.Slot > p.lastUnprovenSlot || p.state.IsInherited(pack) || isCopied[pack.Key] || slices.Contains(p.damagedPackKeys, pack.Key)
	})
	copies, copyErrors := make([]repostate.PackCopy, len(packs)), make([]error, len(packs))
	var group errgroup.Group
	group.SetLimit(maxConcurrentCopies)
	for index, pack := range packs {
		group.Go(func() error {
			copies[index], copyErrors[index] = p.copyPack(ctx, pack)
			return nil
		})
	}
	_ = group.Wait() // The errors are in copyErrors.
	for index, err := range copyErrors {
		switch {
		case err == nil:
			reset.PackCopies = append(reset.PackCopies, copies[index])
		case errors.Is(err, errHashMismatch), errors.Is(err, objstore.ErrNotFound) && (!p.isClosureChecked || len(p.damagedPackKeys) > 0),
			p.isUnreadable(ctx, packs[index].Key, err): // CheckClosure stops at the first stage that finds damage.
			p.damagedPackKeys = append(p.damagedPackKeys, packs[index].Key)
		case errors.Is(err, objstore.ErrNotFound):
			return 0, fmt.Errorf("%w: pack %s was collected", ErrPlanOutdated, packs[index].Key)
		default:
			return 0, fmt.Errorf("copy pack %s: %w", packs[index].Key, err)
		}
	}
	return len(packs), nil
}

// copyPack also copies the attachments of pack, whose new keys attachment.ResolveKey derives from that of the copy.
func (p *Plan) copyPack(ctx context.Context, pack *repostate.Pack) (repostate.PackCopy, error) {
	key, err := p.copyFile(ctx, pack.Key)
	if err != nil {
		return repostate.PackCopy{}, err
	}
	attachments, err := attachment.ReadList(ctx, p.store, pack)
	if err == nil {
		err = parallel.ForEach(ctx, parallel.NewPool(maxConcurrentAttachmentCopies), attachments, func(ctx context.Context, attached attachment.Attachment) error {
			_, err := p.copyFile(ctx, attached.Key)
			return err
		})
	}
	return repostate.PackCopy{SourceKey: pack.Key, Key: key, Base: p.state.Slot}, err
}

// copyFile stores the content of sourceKey under a key whose base is the head, which no floor of the lost history exceeds.
func (p *Plan) copyFile(ctx context.Context, sourceKey string) (key string, _ error) {
	file, err := tempfile.CreateUnlinked("", "packlog-repair-")
	if err != nil {
		return "", err
	}
	defer file.Close()
	hasher, size := sha256.New(), int64(0)
	for isComplete := false; !isComplete; {
		chunk, err := p.store.Get(ctx, sourceKey, objstore.Range{Offset: size, Length: readChunkSize})
		if err == nil {
			_, err = io.MultiWriter(file, hasher).Write(chunk)
		}
		if err != nil {
			return "", err
		}
		size, isComplete = size+int64(len(chunk)), len(chunk) < readChunkSize
	}
	if !strings.Contains(sourceKey, hex.EncodeToString(hasher.Sum(nil))) {
		return "", errHashMismatch
	}
	key = keys.GetPackKey(p.name, p.state.Slot, [sha256.Size]byte(hasher.Sum(nil)))
	return key, p.store.Put(ctx, key, io.NewSectionReader(file, 0, size))
}
