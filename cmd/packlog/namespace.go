package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/offboard"
)

type namespaceCommand struct {
	Show      namespaceShowCommand      `cmd:"" help:"Print the settings of a namespace."`
	Set       namespaceSetCommand       `cmd:"" help:"Change the settings of a namespace."`
	Usage     namespaceUsageCommand     `cmd:"" help:"Print the bytes that the repositories of a namespace use."`
	Purge     namespacePurgeCommand     `cmd:"" help:"Delete every repository of a namespace, remove their objects from the bucket, and reset its settings."`
	EraseLogs namespaceEraseLogsCommand `cmd:"" help:"Remove the actors, ref names, push options and commit IDs from the logs of a purged namespace."`
}

// namespaceFlags is embedded by each namespace command.
type namespaceFlags struct {
	Namespace string `arg:"" help:"The part of the names before the slash."`
	adminFlags
	progressFlags
	Concurrency int  `default:"64" positive:"" help:"Names that are processed at once."`
	Yes         bool `help:"Confirm the command, which cannot be undone."`
}

type namespacePurgeCommand struct {
	namespaceFlags
	purgeWaitFlag
}

func (*namespacePurgeCommand) Help() string {
	return `Run 'packlog token revoke --namespace' first, since a push creates a repository again.
It exits with 4 while a fork in another namespace holds objects, and can be repeated.

Examples:

	packlog namespace purge globex --yes`
}

func (c *namespacePurgeCommand) Run(ctx context.Context, output *console) error {
	return c.runOnNames(ctx, output, func(ctx context.Context, purger offboard.Purger, names []reponame.Name) (namespaceResult, error) {
		purger.AwaitsDelayedUploads = c.Wait
		remainders, err := purger.PurgeNames(ctx, names)
		if err == nil {
			err = purger.ResetSettings(ctx, remainders)
		}
		result := namespaceResult{Remainders: remainders, IsFinal: new(c.Wait && len(remainders) == 0), successText: fmt.Sprintf("Purged %d names.\n", len(names))}
		if !c.Wait {
			result.successText += provisionalPurgeNotice
		}
		return result, err
	})
}

type namespaceEraseLogsCommand struct{ namespaceFlags }

func (*namespaceEraseLogsCommand) Help() string {
	return `Run 'packlog namespace purge' first. This command deletes no repository, so it is safe to repeat.
It skips each name whose repository exists or can be restored, and then exits with 4.

Examples:

	packlog namespace erase-logs globex --yes`
}

func (c *namespaceEraseLogsCommand) Run(ctx context.Context, output *console) error {
	return c.runOnNames(ctx, output, func(ctx context.Context, purger offboard.Purger, names []reponame.Name) (namespaceResult, error) {
		remainders, err := purger.EraseLogs(ctx, names)
		return namespaceResult{Remainders: remainders, IsFinal: new(false), successText: fmt.Sprintf("Erased the logs of %d names.\n%s", len(names), provisionalErasureNotice)}, err
	})
}

const provisionalErasureNotice = "Not final: a delayed or paused write can store a ref name or an actor again. A sweep deletes it later, and so does a repetition of this command.\n"

// namespaceResult is the JSON result of a namespace command.
type namespaceResult struct {
	NameCount   int                   `json:"names"`
	Remainders  []*offboard.Remainder `json:"remaining"`
	IsVersioned bool                  `json:"versioned,omitempty"`
	IsFinal     *bool                 `json:"final,omitempty"`
	successText string
}

// runOnNames passes every name of the namespace to run, and prints its result.
func (c *namespaceFlags) runOnNames(
	ctx context.Context, output *console, run func(context.Context, offboard.Purger, []reponame.Name) (namespaceResult, error),
) error {
	namespace, err := reponame.ParseNamespace(c.Namespace)
	if err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	bucket, err := c.openNode(ctx, node.Options{Objects: odb.CacheOptions{DetectsCorruption: true}}, nil)
	if err != nil {
		return err
	}
	defer bucket.Close()
	purger := offboard.Purger{
		Store: bucket.Store, Admin: bucket.Admin, Maintainer: bucket.Maintainer, Settings: bucket.Namespaces, Namespace: namespace, Actor: c.Actor,
		Concurrency: c.Concurrency, OnProgress: func(name reponame.Name, message string) { c.printProgress(output, name, message) },
	}
	names, err := purger.ListNames(ctx)
	settings, settingsErr := bucket.Namespaces.LoadSettings(ctx, namespace) // ResetSettings reports that error, after the purge.
	switch {
	case err != nil:
		return err
	case len(names) == 0 && settingsErr == nil && settings.UpdatedAt.IsZero():
		return withExitCode(exitcode.NotFound, fmt.Errorf("namespace %s has never had a repository", purger.Namespace))
	case !c.Yes:
		return withExitCode(exitcode.Usage, fmt.Errorf("this command on the %d names of %s cannot be undone, and needs --yes", len(names), purger.Namespace))
	}
	ctx, isVersioned := objstore.DetectVersioning(ctx)
	result, err := run(ctx, purger, names)
	if err != nil {
		return err
	}
	if result.IsVersioned = isVersioned.Load(); result.IsVersioned {
		result.successText += versioningNotice
	}
	result.NameCount, result.Remainders = len(names), append([]*offboard.Remainder{}, result.Remainders...)
	return c.printRemainders(output, result)
}

func (c *namespaceFlags) printRemainders(output *console, result namespaceResult) error {
	var text strings.Builder
	remainders, exitCode := result.Remainders, exitcode.Conflict
	for _, remainder := range remainders {
		if fmt.Fprintf(&text, "%s: %s\n", remainder.Name, cmp.Or(remainder.Error, "deleted, but objects remain")); remainder.Error != "" && !remainder.IsInUse && !remainder.IsShared {
			exitCode = exitcode.Failure
		}
		for _, holder := range remainder.Holders {
			text.WriteString(formatHolder(holder, " --objects-of "+string(remainder.Name)))
		}
		for _, relative := range remainder.UnverifiedRelatives {
			fmt.Fprintf(&text, "  possibly kept by the repository %s\n", relative)
		}
	}
	if len(remainders) == 0 {
		text.WriteString(result.successText)
	}
	if err := c.printResult(output, result, "%s", &text); err != nil || len(remainders) == 0 {
		return err
	}
	return withExitCode(exitCode, fmt.Errorf("the command is incomplete because of %d of %d names; resolve those, and run it again", len(remainders), result.NameCount))
}
