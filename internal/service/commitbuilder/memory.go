package commitbuilder

import (
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	// memoryPerEdit covers a node of the trie, with the map of its children and its new tree.
	memoryPerEdit = 512
	// memoryPerDirectoryByte covers a stored tree, its entries as a slice and as a map, and its new version.
	memoryPerDirectoryByte = 12
	// maxUnreservedMemory is covered by the caller's estimate for any commit.
	maxUnreservedMemory = 1 << 20
)

var errAllowanceExceeded = errors.New("the commit needs more memory than is reserved")

// memoryAllowance counts the memory of one attempt to load the edits.
type memoryAllowance struct{ usedBytes, reservedBytes int64 }

func (a *memoryAllowance) chargeMemory(byteCount int64) error {
	if a.usedBytes += byteCount; a.usedBytes > a.reservedBytes {
		return errAllowanceExceeded
	}
	return nil
}

// loadEdits returns the trie of request with its directories. Only loading reveals their size,
// so it starts again with a larger reservation, and holds no trie while it waits for that.
func (s *Stage) loadEdits(ctx context.Context, request Request) (*edit, error) {
	for reservedBytes := int64(maxUnreservedMemory); ; {
		allowance := &memoryAllowance{reservedBytes: reservedBytes}
		root, err := planEdits(request.Changes, allowance)
		if err == nil {
			err = s.loadDirectories(ctx, root, request.BaseTree, allowance)
		}
		if !errors.Is(err, errAllowanceExceeded) {
			return root, err
		}
		reservedBytes = max(reservedBytes+reservedBytes/2, allowance.usedBytes+maxUnreservedMemory)
		if request.ReserveMemory != nil {
			if err := request.ReserveMemory(reservedBytes); err != nil {
				return nil, err
			}
		}
	}
}

// prefetchDirectories also charges the memory that rewriting trees needs.
func (s *Stage) prefetchDirectories(ctx context.Context, trees []object.ID, allowance *memoryAllowance) error {
	infos, err := s.stored.Lookup(ctx, trees)
	if err != nil {
		return err
	}
	var byteCount int64
	for _, info := range infos {
		byteCount += memoryPerDirectoryByte * info.Size
	}
	if err := allowance.chargeMemory(byteCount); err != nil {
		return err
	}
	return s.stored.Prefetch(ctx, trees)
}
