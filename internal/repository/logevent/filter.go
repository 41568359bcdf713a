package logevent

import (
	"slices"

	"github.com/veltrane/packlog/internal/git/refname"
)

// Filter selects events. An empty field selects all. Every Filter selects a reset, which may have changed any earlier event.
type Filter struct {
	// Actor must be that of the event, or of one of its merges or queue entries.
	Actor string
	// RefPattern must match one of the refs that the event updates.
	RefPattern string
}

// SelectEvents returns page with only the events that f selects. It does not modify those of page.
func (f Filter) SelectEvents(page Page) Page {
	if f != (Filter{}) {
		matchesRef := func(update RefUpdate) bool { return refname.Match(f.RefPattern, update.Ref) }
		matchesActor := func(merge Merge) bool { return merge.Actor == f.Actor }
		matchesEntryActor := func(entry QueueEntry) bool { return entry.Actor == f.Actor }
		page.Events = slices.DeleteFunc(slices.Clone(page.Events), func(event FeedEvent) bool {
			if event.Kind == "reset" {
				return false
			}
			return f.Actor != "" && event.Actor != f.Actor && !slices.ContainsFunc(event.Merges, matchesActor) && !slices.ContainsFunc(event.Queue, matchesEntryActor) ||
				f.RefPattern != "" && !slices.ContainsFunc(event.Updates, matchesRef)
		})
	}
	return page
}
