package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/offboard"
)

type namespaceCommand struct {
	Purge namespacePurgeCommand `cmd:"" help:"Delete every repository of a namespace, and remove their objects from the bucket."`
}

type namespacePurgeCommand struct {
	Namespace string `arg:"" help:"The part of the names before the slash."`
	adminFlags
	progressFlags
	Concurrency int  `default:"64" positive:"" help:"Repositories that are purged at once."`
	EraseLogs   bool `help:"Also remove the actors, ref names, push options and commit IDs from the logs."`
	Yes         bool `help:"Confirm the purge, which cannot be undone."`
}

func (*namespacePurgeCommand) Help() string {
	return `Run 'packlog token revoke --namespace' first, since a push creates a repository again.
It exits with 4 while a fork in another namespace holds objects, and can be repeated.

Examples:

	packlog namespace purge globex --yes`
}

func (c *namespacePurgeCommand) Run(ctx context.Context, output *console) error {
	namespace, err := reponame.ParseNamespace(c.Namespace)
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	bucket, err := c.openNode(ctx, node.Options{}, nil)
	if err != nil {
		return err
	}
	defer bucket.Close()
	purger := offboard.Purger{
		Store: bucket.Store, Admin: bucket.Admin, Maintainer: bucket.Maintainer, Namespace: namespace, Actor: c.Actor, ErasesLogs: c.EraseLogs,
		Concurrency: c.Concurrency, OnProgress: func(name reponame.Name, message string) { c.printProgress(output, name, message) },
	}
	names, err := purger.ListNames(ctx)
	switch {
	case err != nil:
		return err
	case len(names) == 0:
		return withExitCode(exitcode.NotFound, fmt.Errorf("namespace %s has never had a repository", purger.Namespace))
	case !c.Yes:
		return withExitCode(exitcode.Usage, fmt.Errorf("purging the %d names of %s cannot be undone, and needs --yes", len(names), purger.Namespace))
	}
	remainders, err := purger.PurgeNames(ctx, names)
	if err != nil {
		return err
	}
	return c.printRemainders(output, len(names), remainders)
}

func (c *namespacePurgeCommand) printRemainders(output *console, nameCount int, remainders []*offboard.Remainder) error {
	var text strings.Builder
	exitCode := exitcode.Conflict
	for _, remainder := range remainders {
		if fmt.Fprintf(&text, "%s: %s\n", remainder.Name, cmp.Or(remainder.Error, "deleted, but objects remain")); remainder.Error != "" {
			exitCode = exitcode.Failure
		}
		for _, holder := range remainder.Holders {
			text.WriteString(new(gcSummary).formatHolder(holder))
		}
		for _, relative := range remainder.UnverifiedRelatives {
			fmt.Fprintf(&text, "  possibly kept by the repository %s\n", relative)
		}
	}
	if len(remainders) == 0 {
		fmt.Fprintf(&text, "Purged %d names.\n%s", nameCount, provisionalPurgeNotice)
	}
	if err := c.printResult(output, map[string]any{"names": nameCount, "remaining": remainders}, "%s", &text); err != nil || len(remainders) == 0 {
		return err
	}
	return withExitCode(exitCode, fmt.Errorf("the purge is incomplete because of %d of %d names; resolve those, and run it again", len(remainders), nameCount))
}
