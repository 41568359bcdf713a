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
	// Holders, UnverifiedRelatives, KeptLargeObjects, IsVersioned, IsFinal and objectFlags are set only by a purge.
	Holders             []maintenance.Holder `json:"holders,omitempty"`
	UnverifiedRelatives []reponame.Name      `json:"unverified,omitempty"`
	KeptLargeObjects    []string             `json:"kept_lfs_objects,omitempty"`
	IsVersioned         bool                 `json:"versioned,omitempty"`
	IsFinal             *bool                `json:"final,omitempty"`
	objectFlags         string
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
	if count := len(s.KeptLargeObjects); count > 0 {
		fmt.Fprintf(&text, "Not removed: %d Git LFS objects that no ref reaches can still be downloaded, such as %s. --json lists them.\n"+
			"  To remove them, replace the repository by a copy; see \"Removing a Git LFS object\" in docs/purge.md.\n", count, s.KeptLargeObjects[0])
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

// formatHolder prints commands that remove from holder only what the purge searches for. objectFlags select that.
func formatHolder(holder maintenance.Holder, objectFlags string) string {
	kind, content := "repository", fmt.Sprintf("%d git objects, such as %s", holder.ObjectCount, holder.ExampleID)
	remedy := fmt.Sprintf("rewrite or delete its refs that reach them, then run: packlog purge %s --no-wait%s", holder.Repository, objectFlags)
	gitRemedy := "\n    to remove only the git objects, " + remedy
	if holder.ObjectCount == 0 {
		content, objectFlags, gitRemedy = "every Git LFS object", "", ""
	} else if holder.HasLFSObjects {
		content += ", and every Git LFS object"
	}
	if holder.IsDeleted {
		var deletionFlags strings.Builder
		for _, slot := range holder.DeletionSlots {
			fmt.Fprintf(&deletionFlags, " --deletion %d", slot)
		}
		kind, remedy = "deleted repository", fmt.Sprintf("to delete it permanently, run: packlog purge %s --no-wait%s%s", holder.Repository, &deletionFlags, objectFlags)
	} else if holder.HasLFSObjects {
		remedy = "Git LFS objects stay until that repository is deleted; if they must go, delete it, and repeat this command" +
			"\n    to keep what its refs reach, copy it first; see \"Removing a Git LFS object\" in docs/purge.md" + gitRemedy
	}
	return fmt.Sprintf("  kept by the %s %s: %s\n    %s\n", kind, holder.Repository, content, remedy)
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
