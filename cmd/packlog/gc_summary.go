package main

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// gcSummary is the JSON result of gc.
type gcSummary struct {
	mutex              sync.Mutex
	DryRun             bool                 `json:"dry_run"`
	Reports            []maintenance.Report `json:"repositories"`
	AbortedUploadCount int                  `json:"aborted_multipart_uploads"`
	Errors             []string             `json:"errors"`
	// The remaining fields are set only by a purge.
	Holders               []maintenance.Holder `json:"holders,omitempty"`
	UnverifiedRelatives   []reponame.Name      `json:"unverified,omitempty"`
	RemovedLFSObjectCount int                  `json:"removed_lfs_objects,omitempty"`
	KeptLFSObjects        []string             `json:"kept_lfs_objects,omitempty"`
	IsVersioned           bool                 `json:"versioned,omitempty"`
	IsFinal               *bool                `json:"final,omitempty"`
	objectFlags           string
}

func (s *gcSummary) addReport(report maintenance.Report, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.Reports = append(s.Reports, report)
	if err != nil {
		s.Errors = append(s.Errors, fmt.Sprintf("%s: %v", report.Repository, err))
	}
}

func (s *gcSummary) formatText() string {
	var text strings.Builder
	var deleted maintenance.Usage
	for _, report := range s.Reports {
		fmt.Fprintf(&text, "%s: %d git objects pruned, %d packs merged, %d pins released, %s deleted\n",
			report.Repository, report.PrunedObjectCount, report.MergedPackCount, report.ReleasedPinCount, formatUsage(report.Deleted))
		text.WriteString(formatRemainder(report))
		deleted.Add(report.Deleted)
	}
	for _, holder := range s.Holders {
		text.WriteString(formatHolder(holder, s.objectFlags))
	}
	text.WriteString(s.formatUnverifiedRelatives())
	if s.DryRun {
		fmt.Fprintf(&text, "Dry run of %d repositories: nothing changed. A real run would delete %s.\n", len(s.Reports), formatUsage(deleted))
	} else {
		fmt.Fprintf(&text, "Collected %d repositories: deleted %s, aborted %d multipart uploads.\n", len(s.Reports), formatUsage(deleted), s.AbortedUploadCount)
	}
	if s.RemovedLFSObjectCount > 0 {
		fmt.Fprintf(&text, "Removed %d Git LFS objects from the repository.\n", s.RemovedLFSObjectCount)
	}
	if count := len(s.KeptLFSObjects); count > 0 {
		fmt.Fprintf(&text, "Not removed: %d Git LFS objects that no ref reaches can still be downloaded, such as %s. --json lists them.\n"+
			"  'packlog purge' removes them.\n", count, s.KeptLFSObjects[0])
	}
	if s.IsVersioned {
		text.WriteString(versioningNotice)
	}
	if s.IsFinal != nil && !*s.IsFinal && len(s.Holders) == 0 {
		text.WriteString(provisionalPurgeNotice)
	}
	return text.String()
}

const versioningNotice = "Not removed: the store assigns version IDs, so noncurrent versions may keep the deleted keys until a lifecycle rule expires them.\n"

const provisionalPurgeNotice = "Not final: a delayed upload can store the objects again for 16 minutes. A sweep deletes it later; 'packlog purge' waits for it.\n"

// formatRemainder says what stays in the bucket, which matters when purging a secret.
func formatRemainder(report maintenance.Report) string {
	text := fmt.Sprintf("  live: %s\n", formatUsage(report.Live))
	if report.Deferred.KeyCount > 0 {
		text += fmt.Sprintf("  within the grace period: %s\n", formatUsage(report.Deferred))
	}
	if report.Pinned.KeyCount > 0 {
		text += fmt.Sprintf("  kept for forks or for restoring the repository: %s\n", formatUsage(report.Pinned))
	}
	if report.InheritedObjectCount > 0 {
		text += fmt.Sprintf("  kept in packs shared with the source: %d unreachable git objects\n", report.InheritedObjectCount)
	}
	if !report.DueAt.IsZero() {
		text += fmt.Sprintf("  next due: %s\n", report.DueAt.UTC().Format(time.RFC3339))
	}
	return text
}

// formatHolder prints a command only if that removes from holder nothing but what the purge searches for. objectFlags select that.
func formatHolder(holder maintenance.Holder, objectFlags string) string {
	var contents []string
	if holder.ObjectCount > 0 {
		contents = append(contents, fmt.Sprintf("%d git objects, such as %s", holder.ObjectCount, holder.ExampleID))
	}
	if holder.HasLFSObjects {
		contents = append(contents, fmt.Sprintf("%d Git LFS objects, such as %s", holder.LFSObjectCount, holder.ExampleLFSObject))
	}
	certainty, kind := "kept", "repository"
	remedy := fmt.Sprintf("rewrite or delete its refs that reach them, then run: packlog purge %s --no-wait%s", holder.Repository, objectFlags)
	if holder.IsDeleted {
		kind, remedy = "deleted repository", fmt.Sprintf("they stay until the deletions in slots %v expire; to remove them now, "+
			"restore it and repeat this command, or give up all of its data: see \"Deleted holders\" in docs/purge.md", holder.DeletionSlots)
	}
	if holder.IsUnproven {
		certainty, remedy = "possibly kept", "the bucket does not show whether they are that repository's own; ask its owner, and see \"Unproven holders\" in docs/purge.md"
	}
	return fmt.Sprintf("  %s by the %s %s: %s\n    %s\n", certainty, kind, holder.Repository, strings.Join(contents, ", and "), remedy)
}

func (s *gcSummary) formatUnverifiedRelatives() string {
	if len(s.UnverifiedRelatives) == 0 {
		return ""
	}
	var text strings.Builder
	for _, name := range s.UnverifiedRelatives {
		fmt.Fprintf(&text, "  possibly kept by the repository %s: git objects that packlog 0.1 pruned without recording their IDs, or those of a lost pack\n", name)
	}
	return text.String() + "    to search for a file, run: packlog purge NAME --object $(git hash-object FILE)\n"
}

func formatUsage(usage maintenance.Usage) string {
	return fmt.Sprintf("%d keys (%s)", usage.KeyCount, humanize.IBytes(uint64(usage.Bytes)))
}
