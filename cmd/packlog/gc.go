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
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/process/heaptuner"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// gcCacheShare is the reciprocal of the share of --maintenance-memory that gc adds for its memory cache.
const gcCacheShare = 8

type gcCommand struct {
	storeFlags
	outputFlags
	progressFlags
	collectionFlags
	spoolFlags
	Name        reponame.Name `arg:"" optional:"" placeholder:"NAMESPACE/NAME" help:"Repository. Without it, every recently active one."`
	Concurrency int           `default:"64" positive:"" help:"Repositories that are collected at once."`
	DryRun      bool          `help:"Print what would be done, and change nothing."`
	ObjectIDs   []string      `name:"object" placeholder:"ID" help:"Full ID of a git object that a purge must also search for, such as the secret's blob. Repeatable."`
}

func (*gcCommand) Help() string {
	return `Servers collect by themselves, so this needs no schedule. With a name, it drops unreachable objects past
their retention, merges the packs into one, and deletes garbage past its grace period. Without a name,
it does the work that is due in each repository. It is safe at any time, with any periods.
With a name and both periods 0s it is a purge, which exits with 4 while a fork or source holds the objects.

Examples:

	packlog gc --dry-run
	packlog gc acme/web
	packlog gc acme/web --grace 0s --retention 0s    # purge a secret after rewriting history`
}

func (c *gcCommand) Run(ctx context.Context, output *console) error {
	policy := c.getPolicy()
	policy.Exhaustive, policy.DryRun = c.Name != "", c.DryRun
	statedIDs, err := c.parseObjectIDs(policy)
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	if err := c.createSpoolDirectory(); err != nil {
		return err
	}
	c.isReadOnly = c.DryRun
	bucket, err := c.openNode(ctx, node.Options{
		Objects: odb.CacheOptions{MemoryBytes: min(odb.DefaultMemoryBytes, cmp.Or(int64(c.MaintenanceMemory), maintenance.DefaultMemoryLimit)/gcCacheShare)},
		Maintenance: maintenance.Options{
			CollectionConcurrency: c.Concurrency, MemoryLimit: int64(c.MaintenanceMemory),
			ThreadCount: runtime.GOMAXPROCS(0), SpoolDirectory: c.SpoolDirectory,
			Logger: slog.New(slog.NewTextHandler(output.Stderr, nil)),
		},
	}, nil)
	if err != nil {
		return err
	}
	defer bucket.Close()
	go heaptuner.Run(ctx, func() int64 { return bucket.Objects.GetStats().MemoryBytes })
	summary := &gcSummary{statedIDs: statedIDs, DryRun: c.DryRun, Reports: []maintenance.Report{}, Errors: []string{}}
	observer := maintenance.Observer{
		OnProgress: func(name reponame.Name, message string) { c.printProgress(output, name, message) },
		OnReport:   summary.addReport,
	}
	switch {
	case c.Name == "":
		summary.AbortedUploadCount, err = bucket.Maintainer.CollectActive(ctx, policy, observer)
	case policy.IsPurge() && !c.DryRun:
		var result maintenance.PurgeResult
		result, err = bucket.Maintainer.Purge(ctx, c.Name, statedIDs, observer)
		summary.AbortedUploadCount, summary.Holders, summary.UnverifiedRelatives = result.AbortedUploadCount, result.Holders, result.UnverifiedRelatives
	default:
		summary.AbortedUploadCount, err = bucket.Maintainer.Collect(ctx, c.Name, policy, observer)
	}
	switch {
	case errors.Is(err, maintenance.ErrNotFound):
		return newNotFoundError(c.Name)
	case errors.Is(err, maintenance.ErrReachable):
		return withExitCode(exitcode.Conflict, err)
	case err != nil:
		return err
	}
	return c.printSummary(output, summary)
}

func (c *gcCommand) parseObjectIDs(policy maintenance.Policy) (ids []object.ID, _ error) {
	if len(c.ObjectIDs) > 0 && !policy.IsPurge() {
		return nil, errors.New("--object needs a purge: a repository name, --grace 0s and --retention 0s")
	}
	for _, text := range c.ObjectIDs {
		id, err := object.SHA1.ParseID(strings.ToLower(text))
		if err != nil {
			id, err = object.SHA256.ParseID(strings.ToLower(text))
		}
		if err != nil || id.IsZero() {
			return nil, fmt.Errorf("--object %q is not a full object ID of 40 or 64 hexadecimal digits", text)
		}
		ids = append(ids, id)
	}
	return ids, nil
}

func (c *gcCommand) printSummary(output *console, summary *gcSummary) error {
	slices.SortStableFunc(summary.Reports, func(left, right maintenance.Report) int { return cmp.Compare(left.Repository, right.Repository) })
	err := c.printResult(output, summary, "%s", summary.formatText())
	if len(summary.Errors) > 0 {
		return errors.New(strings.Join(summary.Errors, "\n"))
	}
	if len(summary.Holders) > 0 {
		return withExitCode(exitcode.Conflict, fmt.Errorf("the purge of %s is incomplete: %d other repositories hold its unreachable objects; "+
			"run the commands in the summary, then this one again", c.Name, len(summary.Holders)))
	}
	if len(summary.UnverifiedRelatives) > 0 {
		return withExitCode(exitcode.Conflict, fmt.Errorf("the purge of %s is unverified: run it again with --object, as the summary shows", c.Name))
	}
	return err
}
