package main

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

type logCommand struct {
	storeFlags
	outputFlags
	Name     reponame.Name `arg:"" placeholder:"NAMESPACE/NAME" help:"Repository."`
	Ref      string        `placeholder:"PATTERN" help:"Show only updates of matching refs. A name outside refs/ means a branch."`
	FromSlot uint64        `placeholder:"SLOT" help:"Start at this slot."`
	All      bool          `help:"Also show rejected operations and maintenance."`
}

func (*logCommand) Help() string {
	return `Prints the oldest change first. With --json, each line is one object.

Examples:

	packlog log acme/web
	packlog log acme/web --ref main
	packlog log acme/web --ref 'refs/tags/*' --from-slot 5000 --json`
}

func (c *logCommand) Run(ctx context.Context, output *console) error {
	c.Ref = refname.Qualify(c.Ref)
	if err := refname.ValidatePattern(c.Ref); c.Ref != "" && err != nil {
		return withExitCode(exitcode.Usage, err)
	}
	c.isReadOnly = true
	bucket, err := c.openNode(ctx, node.Options{}, nil)
	if err != nil {
		return err
	}
	defer bucket.Close()
	return c.printLog(ctx, output, bucket.Logs.Open(c.Name))
}

func (c *logCommand) printLog(ctx context.Context, output *console, log *repolog.Log) error {
	state, err := log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	if state.Slot == 0 || state.CreatedSlot == 0 && !c.All {
		return newNotFoundError(c.Name)
	}
	for record, err := range log.History.ReadRecords(ctx, c.FromSlot, state.Slot) {
		if err == nil {
			err = log.History.LoadRefFiles(ctx, record)
		}
		if err != nil {
			return err
		}
		for _, event := range logevent.ListEvents(record) {
			if err := c.printEvent(output, event); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *logCommand) printEvent(output *console, event logevent.Event) error {
	if c.Ref != "" {
		event.Updates = slices.DeleteFunc(event.Updates, func(update logevent.RefUpdate) bool { return !refname.Match(c.Ref, update.Ref) })
	}
	switch {
	case !c.All && !event.IsUserChange(), c.Ref != "" && len(event.Updates) == 0:
		return nil
	case c.JSON:
		return output.printJSON(logevent.NewFeedEvent(event))
	default:
		return output.printf("%s", event.FormatText())
	}
}
