package blockcache

import (
	"cmp"
	"errors"
)

// attributeError returns err, the error of a load of f, with the key of the pack that is unreadable because of it.
// Readers share loads, and another reader may have opened the same key with another OwnerKey.
func (f *File) attributeError(err error) error {
	packKey := cmp.Or(f.OwnerKey, f.key)
	if missing, isMissing := errors.AsType[*MissingError](err); isMissing && missing.Key != packKey {
		if f.OwnerKey == "" {
			return &MissingError{Key: f.key}
		}
		return &MissingError{Key: f.OwnerKey, AttachmentKey: f.key}
	}
	if damaged, isDamaged := errors.AsType[*DamageError](err); isDamaged && damaged.Key != packKey {
		return &DamageError{Key: packKey, Description: damaged.Description}
	}
	return err
}

func isInAttachment(span Span) bool { return span.File.OwnerKey != "" }
