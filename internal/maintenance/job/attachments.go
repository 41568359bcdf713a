package job

import "github.com/veltrane/packlog/internal/maintenance/repack"

// AttachmentPolicy says when a pack merge leaves large blobs in their uploads. The defaults are derived in journal/attachments.md.
type AttachmentPolicy struct {
	repack.Detachment
	// MinUnoptimizedBytes is the size of a repository's unoptimized packs from which it does so. Below it, repacks keep up with the pushes.
	MinUnoptimizedBytes int64
}

var defaultAttachmentPolicy = AttachmentPolicy{Detachment: repack.Detachment{MinBlobBytes: 64 << 10, MinBlobPercent: 50}, MinUnoptimizedBytes: 32 << 20}
