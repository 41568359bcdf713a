package main

import (
	"context"
	"errors"
	"strings"

	"github.com/veltrane/packlog/internal/exitcode"
	"github.com/veltrane/packlog/internal/logevent"
	"github.com/veltrane/packlog/internal/repair"
	"github.com/veltrane/packlog/internal/reponame"
)

type repairCommand struct {
	storeFlags
	outputFlags
	Name   reponame.Name `arg:"" placeholder:"NAMESPACE/NAME" help:"Repository."`
	DryRun bool          `help:"Print the operations of the rebuilt slots, and change nothing."`
}

func (*repairCommand) Help() string {
	return `A store that loses acknowledged writes can leave a gap in a log, and instances then refuse the repository.
This command decides the missing slots again from the uploads that remain, and prints their operations.
Run it before collection deletes those, then restart the instances and run 'packlog verify'.

The exit code is 0 if the log has no gap afterwards, 3 if it does not exist, and 5 if the
uploads do not explain the later slots. Nothing is changed then.

Examples:

	packlog repair acme/web --dry-run
	packlog repair acme/web`
}

func (c *repairCommand) Run(ctx context.Context, output *console) error {
	bucket, err := c.openBucket(ctx)
	if err != nil {
		return err
	}
	defer bucket.close()
	plan, err := repair.NewPlan(ctx, bucket.store, bucket.logs, c.Name)
	if err == nil && !c.DryRun {
		err = plan.Execute(ctx)
	}
	switch {
	case errors.Is(err, repair.ErrNotFound):
		return newNotFoundError(c.Name)
	case errors.Is(err, repair.ErrUnrepairable):
		return withExitCode(exitcode.CheckFailed, err)
	case err != nil:
		return err
	}
	return c.printPlan(output, plan)
}

// repairReport is the JSON output.
type repairReport struct {
	Repository reponame.Name    `json:"repository"`
	DryRun     bool             `json:"dry_run"`
	Slots      []uint64         `json:"slots"`
	Events     []logevent.Event `json:"events"`
}

func (c *repairCommand) printPlan(output *console, plan *repair.Plan) error {
	report := repairReport{Repository: c.Name, DryRun: c.DryRun, Slots: []uint64{}, Events: []logevent.Event{}}
	for _, record := range plan.Records {
		report.Slots, report.Events = append(report.Slots, record.Slot), append(report.Events, logevent.ListEvents(record)...)
	}
	var text strings.Builder
	for _, event := range report.Events {
		text.WriteString(event.FormatText())
	}
	switch {
	case c.JSON:
		return output.printJSON(report)
	case len(report.Slots) == 0:
		return output.printf("%s: the log has no gap\n", c.Name)
	case c.DryRun:
		return output.printf("%s%s: would rebuild slots %v\n", &text, c.Name, report.Slots)
	default:
		return output.printf("%s%s: rebuilt slots %v\n", &text, c.Name, report.Slots)
	}
}
