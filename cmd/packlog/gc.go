package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/reponame"
)

type gcCommand struct {
	storeFlags
	outputFlags
	progressFlags
	collectionFlags
	Name           *string `arg:"" optional:"" placeholder:"NAMESPACE/NAME" help:"Repository. Without it, every recently active one."`
	Concurrency    int     `default:"64" help:"Repositories that are collected at once."`
	DryRun         bool    `help:"Print what would be done, and change nothing."`
	SpoolDirectory string  `placeholder:"DIR" help:"Directory for temporary copies of packs. The default is the system's."`
}

func (*gcCommand) Help() string {
	return `Servers collect by themselves, so this needs no schedule. With a name, it drops unreachable objects past
their retention, merges the packs into one, and deletes garbage past its grace period. Without a name,
it does the work that is due in each repository. It is safe at any time, with any periods.

Examples:

	packlog gc --dry-run
	packlog gc acme/web
	packlog gc acme/web --grace 0s --retention 0s    # purge a secret after rewriting history`
}

func (c *gcCommand) Run(ctx context.Context, output *console) (err error) {
	if c.Concurrency < 1 {
		return withExitCode(exitUsage, fmt.Errorf("--concurrency must be at least 1, not %d", c.Concurrency))
	}
	var name reponame.Name
	if c.Name != nil {
		if name, err = reponame.Parse(*c.Name); err != nil {
			return withExitCode(exitUsage, err)
		}
	}
	bucket, err := c.openBucket(ctx)
	if err != nil {
		return err
	}
	defer bucket.close()
	maintainer := maintenance.New(maintenance.Options{
		Store: bucket.store, Clock: bucket.clock, OpenRepository: bucket.repositories.Open, CollectionConcurrency: c.Concurrency,
		MemoryLimit: int64(c.MaintenanceMemory), ThreadCount: runtime.GOMAXPROCS(0), SpoolDirectory: c.SpoolDirectory,
	})
	defer maintainer.Close()
	policy := maintenance.Policy{Grace: c.Grace, Retention: c.Retention, Exhaustive: name != "", DryRun: c.DryRun}
	summary := &gcSummary{DryRun: c.DryRun, Reports: []maintenance.Report{}, Errors: []string{}}
	observer := maintenance.Observer{
		OnProgress: func(name reponame.Name, message string) { c.printProgress(output, name, message) },
		OnReport:   summary.addReport,
	}
	if name == "" {
		summary.AbortedUploadCount, err = maintainer.CollectActive(ctx, policy, observer)
	} else {
		summary.AbortedUploadCount, err = maintainer.Collect(ctx, name, policy, observer)
	}
	switch {
	case errors.Is(err, maintenance.ErrNotFound):
		return newNotFoundError(name)
	case err != nil:
		return err
	}
	return c.printSummary(output, summary)
}

// gcSummary is the JSON result of gc.
type gcSummary struct {
	mutex              sync.Mutex
	DryRun             bool                 `json:"dry_run"`
	Reports            []maintenance.Report `json:"repositories"`
	AbortedUploadCount int                  `json:"aborted_multipart_uploads"`
	Errors             []string             `json:"errors"`
}

func (s *gcSummary) addReport(report maintenance.Report, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.Reports = append(s.Reports, report)
	if err != nil {
		s.Errors = append(s.Errors, fmt.Sprintf("%s: %v", report.Repository, err))
	}
}

func (c *gcCommand) printSummary(output *console, summary *gcSummary) (err error) {
	slices.SortStableFunc(summary.Reports, func(left, right maintenance.Report) int { return cmp.Compare(left.Repository, right.Repository) })
	if c.JSON {
		err = output.printJSON(summary)
	} else {
		err = output.printf("%s", summary.formatText())
	}
	if len(summary.Errors) > 0 {
		return errors.New(strings.Join(summary.Errors, "\n"))
	}
	return err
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
	if s.DryRun {
		fmt.Fprintf(&text, "Dry run of %d repositories: nothing changed. A real run would delete %s.\n", len(s.Reports), formatUsage(deleted))
	} else {
		fmt.Fprintf(&text, "Collected %d repositories: deleted %s, aborted %d multipart uploads.\n", len(s.Reports), formatUsage(deleted), s.AbortedUploadCount)
	}
	return text.String()
}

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

func formatUsage(usage maintenance.Usage) string {
	return fmt.Sprintf("%d keys (%s)", usage.KeyCount, humanize.IBytes(uint64(usage.Bytes)))
}
