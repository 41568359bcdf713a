package commitbuilder

import (
	"cmp"
	"context"
	"errors"

	"github.com/veltrane/packlog/internal/git/gitattributes"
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

// memoryAllowance counts the memory of one attempt to build a commit.
type memoryAllowance struct{ usedBytes, reservedBytes int64 }

func (a *memoryAllowance) chargeMemory(byteCount int64) error {
	if a.usedBytes += byteCount; a.usedBytes > a.reservedBytes {
		return errAllowanceExceeded
	}
	return nil
}

// runWithAllowance returns the result of build. Only loading reveals the size of directories and
// attributes, so it starts again with a larger reservation, and holds none of them while it waits for that.
func runWithAllowance(reserveMemory func(byteCount int64) error, build func(*memoryAllowance) (*Result, error)) (*Result, error) {
	for reservedBytes := int64(maxUnreservedMemory); ; {
		allowance := &memoryAllowance{reservedBytes: reservedBytes}
		result, err := build(allowance)
		if !errors.Is(err, errAllowanceExceeded) {
			return result, err
		}
		reservedBytes = max(reservedBytes+reservedBytes/2, allowance.usedBytes+maxUnreservedMemory)
		if reserveMemory != nil {
			if err := reserveMemory(reservedBytes); err != nil {
				return nil, err
			}
		}
	}
}

// attributeReader is a gitattributes.Objects that charges the memory of the rules.
type attributeReader struct {
	*Stage
	allowance *memoryAllowance
}

func (r attributeReader) ReadBlob(ctx context.Context, id object.ID) ([]byte, error) {
	size, err := r.ReadSize(ctx, id)
	if err := cmp.Or(err, r.allowance.chargeMemory(gitattributes.MemoryPerByte*size)); err != nil {
		return nil, err
	}
	return r.Stage.ReadBlob(ctx, id)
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
