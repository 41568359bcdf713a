package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/process/heaptuner"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// gcCacheShare is the reciprocal of the share of --maintenance-memory that gc adds for its memory cache.
const gcCacheShare = 8

// collectorFlags is embedded by gc and purge.
type collectorFlags struct {
	storeFlags
	outputFlags
	progressFlags
	spoolFlags
	Concurrency int `default:"64" positive:"" help:"Repositories that are collected at once."`
	memoryLimit int64
	// detectsCorruption lets the run drop a pack whose reads the store keeps failing, although that may be temporary.
	detectsCorruption bool
}

type gcCommand struct {
	collectorFlags
	collectionFlags
	Name      reponame.Name `arg:"" optional:"" placeholder:"NAMESPACE/NAME" help:"Repository. Without it, every recently active one."`
	DryRun    bool          `help:"Print what would be done, and change nothing."`
	ObjectIDs []string      `name:"object" sep:"none" placeholder:"ID" help:"Full ID of a git object that a purge must also search for, such as the secret's blob. Repeatable."`
}

func (*gcCommand) Help() string {
	return `Servers collect by themselves, so this needs no schedule. With a name, it drops unreachable objects past
their retention, repacks the rest, and deletes garbage past its grace period. Without a name,
it does the work that is due in each repository. It is safe at any time, with any periods.
With a name and both periods 0s it is 'packlog purge --all-unreachable --no-wait', but keeps the Git LFS objects of an existing repository.

Examples:

	packlog gc --dry-run
	packlog gc acme/web`
}

func (c *gcCommand) Run(ctx context.Context, output *console) error {
	policy := c.getPolicy()
	policy.Exhaustive, policy.DryRun = c.Name != "", c.DryRun
	ids, err := parseObjectIDs(c.ObjectIDs)
	if len(c.ObjectIDs) > 0 && !policy.IsPurge() {
		err = errors.New("--object needs a purge: a repository name, --grace 0s and --retention 0s; to remove only that object, run 'packlog purge'")
	}
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	c.isReadOnly, c.memoryLimit = c.DryRun, int64(c.MaintenanceMemory)
	c.detectsCorruption = policy.Exhaustive && policy.Retention == 0 && !policy.UsesDefaultRetention
	if policy.IsPurge() && !c.DryRun {
		return c.runPurge(ctx, output, c.Name, purge.Request{ObjectIDs: ids, KeepsLFSObjects: true})
	}
	return c.runCollector(ctx, output, c.Name, &gcSummary{DryRun: c.DryRun}, func(maintainer *maintenance.Maintainer, observer maintenance.Observer) (int, error) {
		if c.Name == "" {
			return maintainer.CollectActive(ctx, policy, observer)
		}
		return maintainer.Collect(ctx, c.Name, policy, observer)
	})
}

// runCollector opens the bucket, calls collect, and prints summary.
func (c *collectorFlags) runCollector(
	ctx context.Context, output *console, name reponame.Name, summary *gcSummary,
	collect func(*maintenance.Maintainer, maintenance.Observer) (abortedUploadCount int, _ error),
) error {
	if err := c.createSpoolDirectory(); err != nil {
		return err
	}
	cacheOptions := c.newCacheOptions(min(odb.DefaultMemoryBytes, cmp.Or(c.memoryLimit, maintenance.DefaultMemoryLimit)/gcCacheShare))
	cacheOptions.DetectsCorruption = c.detectsCorruption
	bucket, err := c.openNode(ctx, node.Options{
		Objects: cacheOptions,
		Maintenance: maintenance.Options{
			CollectionConcurrency: c.Concurrency, MemoryLimit: c.memoryLimit,
			ThreadCount: runtime.GOMAXPROCS(0), SpoolDirectory: c.SpoolDirectory,
			Logger: slog.New(slog.NewTextHandler(output.Stderr, nil)),
		},
	}, nil)
	if err != nil {
		return err
	}
	defer bucket.Close()
	go heaptuner.Run(ctx, func() int64 { return bucket.Objects.GetStats().MemoryBytes })
	summary.Reports, summary.Errors = []maintenance.Report{}, []string{}
	observer := maintenance.Observer{
		OnProgress: func(name reponame.Name, message string) { c.printProgress(output, name, message) },
		OnReport:   summary.addReport,
	}
	summary.AbortedUploadCount, err = collect(bucket.Maintainer, observer)
	switch {
	case errors.Is(err, maintenance.ErrNotFound):
		return newNotFoundError(name)
	case errors.Is(err, purge.ErrNoUnfinishedPurge):
		return withExitCode(exitcode.NotFound, err)
	case errors.Is(err, purge.ErrObjectFormat), errors.Is(err, purge.ErrNoDeletion):
		return withExitCode(exitcode.Usage, err)
	case errors.Is(err, maintenance.ErrReachable):
		return withExitCode(exitcode.Conflict, err)
	case err != nil:
		return err
	}
	return c.printSummary(output, name, summary)
}

func parseObjectIDs(texts []string) ([]object.ID, error) {
	return parseIDFlag(texts, "--object %q is not a full object ID of 40 or 64 hexadecimal digits", object.SHA1, object.SHA256)
}

// parseIDFlag splits at commas itself, because the flag parser would drop an empty value. errorFormat receives a text that has none of formats.
func parseIDFlag(texts []string, errorFormat string, formats ...object.Format) (ids []object.ID, _ error) {
	if len(texts) == 0 {
		return nil, nil
	}
	for text := range strings.SplitSeq(strings.Join(texts, ","), ",") {
		var id object.ID
		for _, format := range formats {
			if parsed, err := format.ParseID(strings.ToLower(text)); err == nil {
				id = parsed
			}
		}
		if id.IsZero() {
			return nil, fmt.Errorf(errorFormat, text)
		}
		ids = append(ids, id)
	}
	return ids, nil
}

func (c *collectorFlags) printSummary(output *console, name reponame.Name, summary *gcSummary) error {
	slices.SortStableFunc(summary.Reports, func(left, right maintenance.Report) int { return cmp.Compare(left.Repository, right.Repository) })
	err := c.printResult(output, summary, "%s", summary.formatText())
	if len(summary.Errors) > 0 {
		return errors.New(strings.Join(summary.Errors, "\n"))
	}
	if len(summary.Holders) > 0 {
		return withExitCode(exitcode.Conflict, fmt.Errorf("the purge of %s is incomplete: %d other repositories hold its unreachable objects; "+
			"follow the summary, then run this command again", name, len(summary.Holders)))
	}
	if len(summary.UnverifiedRelatives) > 0 {
		return withExitCode(exitcode.Conflict, fmt.Errorf("the purge of %s is unverified: run it again with --object, as the summary shows", name))
	}
	return err
}
