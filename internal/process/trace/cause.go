package trace

import (
	"context"
	"strconv"
)

// Cause names the work for which a store request is sent. Unlike a Trace, it also applies to background work.
type Cause string

// The causes that docs/operations.md describes.
const (
	CauseOther      Cause = "other"
	CausePush       Cause = "push"
	CauseFetch      Cause = "fetch"
	CauseCheckout   Cause = "checkout"
	CauseClone      Cause = "clone"
	CauseLFS        Cause = "lfs"
	CauseAPI        Cause = "api"
	CauseMergeAPI   Cause = "merge_api"
	CauseLog        Cause = "log"
	CauseHint       Cause = "hint"
	CauseTreeCache  Cause = "tree_cache"
	CauseRepack     Cause = "repack"
	CausePromotion  Cause = "promotion"
	CauseRouting    Cause = "routing_index"
	CausePruning    Cause = "pruning"
	CauseCollection Cause = "collection"
	CauseWebhook    Cause = "webhook"
)

// GetPackMergeCause returns the cause of a merge of packs in sizeClass.
func GetPackMergeCause(sizeClass int) Cause { return Cause("pack_merge_" + strconv.Itoa(sizeClass)) }

type causeKey struct{}

// WithCause returns a context whose store requests count for cause, in place of the cause of ctx.
func WithCause(ctx context.Context, cause Cause) context.Context {
	return context.WithValue(ctx, causeKey{}, cause)
}

// GetCause returns CauseOther if ctx has no cause.
func GetCause(ctx context.Context) Cause {
	if cause, found := ctx.Value(causeKey{}).(Cause); found {
		return cause
	}
	return CauseOther
}
