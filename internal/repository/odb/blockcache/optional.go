package blockcache

import (
	"context"
	"errors"
)

// OptionalTag is the File.Tag of a file without which its reader can continue. If it is missing or damaged, a batch
// repeats its items instead of failing. They must therefore check IsUnreadable before each read.
const OptionalTag = -1

// IsUnreadable reports whether a wait has found an optional file missing or damaged.
func (f *File) IsUnreadable() bool {
	_, isUnreadable := f.reader.unreadableFiles.Load(f)
	return isUnreadable
}

// awaitBlock is waitInChunk, except that it records the loss of an optional file and does not report it.
func (f *File) awaitBlock(ctx context.Context, target *chunk, index int) error {
	isOptional := f.Tag == OptionalTag
	if isOptional && f.IsUnreadable() {
		return nil
	}
	_, err := f.waitInChunk(ctx, target, index)
	if isOptional && (errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged)) {
		f.reader.unreadableFiles.Store(f, true)
		return nil
	}
	return err
}
