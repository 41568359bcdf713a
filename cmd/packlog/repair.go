package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/refname"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/process/exitcode"
	"github.com/veltrane/packlog/internal/repository/logevent"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

type repairCommand struct {
	storeFlags
	outputFlags
	Name    reponame.Name `arg:"" placeholder:"NAMESPACE/NAME" help:"Repository."`
	Prefer  []string      `placeholder:"[REF=]COMMIT" help:"Among conflicting pushes, accept the one with this new value (7 or more digits), of any ref or of REF. Repeatable."`
	Force   bool          `help:"Apply the printed verdicts even where they are ambiguous."`
	Discard bool          `help:"If the log has two conflicting histories, discard one and print its operations. With --force, return an unreadable log that is beyond repair to its intact start."`
	DryRun  bool          `help:"Print the operations of the rebuilt slots, and change nothing."`
}

func (*repairCommand) Help() string {
	return `A store that loses acknowledged writes can leave a gap in a log, and instances then refuse the repository.
This command rebuilds missing and damaged slots from the uploads of their pushes, or from a cached copy in the
bucket, and prints their operations. Run it within the grace period, before collection deletes those.

It changes no stored slot: it appends one with the repaired state, so instances may keep running.
It protects each fork whose pin was lost, rebuilds a fork's lost ref file from the log of its source, and then
runs the check of 'packlog verify'.

The exit code is 0 if the slots can be rebuilt, and 3 if the repository does not exist. It is 5, and nothing is
changed, if the uploads do not explain the later slots, a slot's upload is lost, nothing shows which of two
conflicting operations won, or operations must be discarded. It is also 5 if other damage remains
after the repair, such as a lost pack, or if neither the bucket nor --prefer or --force confirms that
the rebuilt slots are complete.

Examples:

	packlog repair acme/web --dry-run
	packlog repair acme/web --prefer 9d03c6e7a2b1`
}

var idPrefixPattern = regexp.MustCompile(`^[0-9a-f]{7,64}$`)

func (c *repairCommand) Validate() error {
	for index, preference := range c.Prefer {
		ref, prefix := repair.SplitPreference(preference)
		if prefix = strings.ToLower(prefix); !idPrefixPattern.MatchString(prefix) {
			return fmt.Errorf("--prefer is %q, expected 7 to 64 hexadecimal digits of a commit ID, optionally after REF=", preference)
		}
		c.Prefer[index] = refname.Qualify(ref) + "=" + prefix
	}
	return nil
}

func (c *repairCommand) Run(ctx context.Context, output *console) error {
	c.isReadOnly = c.DryRun
	bucket, err := c.openNode(ctx, node.Options{Objects: odb.CacheOptions{DetectsCorruption: true}}, nil)
	if err != nil {
		return err
	}
	defer bucket.Close()
	refFileKeys, err := repair.RebuildRefFiles(ctx, bucket.Store, bucket.Logs, c.Name, c.DryRun)
	if err != nil {
		return err
	}
	for attemptCount := 1; ; attemptCount++ {
		if err := c.repairLog(ctx, bucket, output, refFileKeys); !errors.Is(err, repair.ErrPlanOutdated) {
			return err
		} else if attemptCount == maxRepairAttemptCount {
			return fmt.Errorf("%w; run repair again", err)
		}
	}
}

// maxRepairAttemptCount bounds the plans that running instances may outdate.
const maxRepairAttemptCount = 5

func (c *repairCommand) planRepair(ctx context.Context, bucket *node.Node) (*repair.Plan, error) {
	options := verify.Options{Store: bucket.Store, Logs: bucket.Logs, Objects: bucket.Objects}
	plan, err := repair.NewPlan(ctx, bucket.Store, bucket.Logs, c.Name, c.Prefer)
	err = repair.OfferRollback(ctx, bucket.Store, bucket.Logs, c.Name, err)
	if rollback, isOffered := errors.AsType[*repair.RollbackError](err); isOffered && c.Force && c.Discard {
		return rollback.Plan, nil
	}
	if err == nil && (!c.Force || plan.ReplacesSlot()) {
		err = plan.CheckClosure(ctx, options)
	}
	if lost, isLost := errors.AsType[*repair.LostHistoryError](err); isLost && c.Force {
		return lost.Plan, nil
	}
	if conflict, isConflict := errors.AsType[*repair.ConflictError](err); isConflict && c.Discard {
		if plan, err = conflict.Plan, nil; !c.Force {
			err = plan.CheckClosure(ctx, options)
		}
	}
	return plan, err
}

func (c *repairCommand) repairLog(ctx context.Context, bucket *node.Node, output *console, refFileKeys []string) error {
	plan, err := c.planRepair(ctx, bucket)
	switch {
	case errors.Is(err, repolog.ErrNoLog):
		return newNotFoundError(c.Name)
	case errors.Is(err, repair.ErrUnknownPreference):
		return withExitCode(exitcode.Usage, err)
	case errors.Is(err, repair.ErrUnlikelyVerdicts):
		report := newRepairReport(c.Name, plan, true)
		return cmp.Or(c.printResult(output, report, "%s", report.formatText()), withExitCode(exitcode.CheckFailed, err))
	case errors.Is(err, repair.ErrUnrepairable), errors.Is(err, repostate.ErrDamaged):
		return withExitCode(exitcode.CheckFailed, err)
	case err != nil:
		return err
	}
	isAmbiguous := plan.IsAmbiguous() && !c.Force
	report := newRepairReport(c.Name, plan, c.DryRun || isAmbiguous)
	if report.RefFiles = refFileKeys; !report.DryRun {
		if err := plan.Execute(ctx); err != nil {
			return err
		}
		report.ResetSlot = plan.ResetSlot
	}
	switch err := c.printResult(output, report, "%s", report.formatText()); {
	case err != nil:
		return err
	case !report.DryRun:
		return cmp.Or(c.checkUnresolvedSlot(plan), c.checkRemainingDamage(ctx, bucket, plan), c.checkCompleteness(plan))
	case !isAmbiguous:
		return c.checkCompleteness(plan)
	}
	return withExitCode(exitcode.CheckFailed, errors.New("nothing was changed, because the lost slots may have differed where the output says \"ambiguous\"; "+
		"name each push that was acknowledged with --prefer REF=COMMIT, or accept the printed verdicts with --force"))
}

func (c *repairCommand) checkUnresolvedSlot(plan *repair.Plan) error {
	if plan.UnresolvedSlot == 0 {
		return nil
	}
	return withExitCode(exitcode.CheckFailed, fmt.Errorf("recover has reported that the log of %s lacks slot %d, which this repair has not rebuilt, so it is not collected; "+
		"stop the instances, and run: packlog recover; copy that log first, or add --discard-missing-logs, and a larger --max-lag for old uploads", c.Name, plan.UnresolvedSlot))
}

// checkCompleteness accepts --prefer as the list of the acknowledged pushes, since NewPlan fails if one of those is lost.
func (c *repairCommand) checkCompleteness(plan *repair.Plan) error {
	if len(plan.UnprovenSlots) == 0 || c.Force || len(c.Prefer) > 0 {
		return nil
	}
	return withExitCode(exitcode.CheckFailed, fmt.Errorf("the repair makes %s usable, but slots %v may lack a push whose upload is lost too; "+
		"ask the clients to compare their latest pushes with the refs", c.Name, plan.UnprovenSlots))
}

// checkRemainingDamage fails if `verify` would, as after the loss of a live pack, which no repair of the log restores.
func (c *repairCommand) checkRemainingDamage(ctx context.Context, bucket *node.Node, plan *repair.Plan) error {
	err := plan.CheckResult(ctx, verify.Options{Store: bucket.Store, Logs: bucket.Logs, Objects: bucket.Objects})
	if errors.Is(err, repair.ErrDamageRemains) {
		return withExitCode(exitcode.CheckFailed, err)
	}
	return err
}

// repairReport is the JSON output.
type repairReport struct {
	Repository reponame.Name    `json:"repository"`
	DryRun     bool             `json:"dry_run"`
	Slots      []uint64         `json:"slots"`
	EmptySlots []uint64         `json:"empty_slots,omitempty"`
	Events     []logevent.Event `json:"events"`
	Ambiguous  []logevent.Event `json:"ambiguous,omitempty"`
	// AmbiguousSlots may have held an operation that Events lacks.
	AmbiguousSlots []uint64 `json:"ambiguous_slots,omitempty"`
	// UnprovenSlots may have too, although nothing in the bucket indicates that.
	UnprovenSlots   []uint64        `json:"unproven_slots,omitempty"`
	DamagedForks    []reponame.Name `json:"damaged_forks,omitempty"`
	UnreadableSlots []uint64        `json:"unreadable_slots,omitempty"`
	// Discarded holds the accepted operations that --discard drops.
	Discarded []logevent.Event `json:"discarded,omitempty"`
	// RefFiles holds the keys of the rebuilt ref files.
	RefFiles []string `json:"ref_files,omitempty"`
	// ResetSlot is the slot that the repair appended.
	ResetSlot uint64 `json:"reset_slot,omitempty"`
}

func newRepairReport(name reponame.Name, plan *repair.Plan, isDryRun bool) repairReport {
	report := repairReport{Repository: name, DryRun: isDryRun, Slots: []uint64{}, Events: []logevent.Event{}, AmbiguousSlots: plan.UnexplainedSlots, DamagedForks: plan.DamagedForks}
	report.UnreadableSlots, report.UnprovenSlots = plan.UnreadableSlots, plan.UnprovenSlots
	for _, record := range plan.Records {
		report.Slots = append(report.Slots, record.Slot)
		if len(record.Decisions) == 0 {
			report.EmptySlots = append(report.EmptySlots, record.Slot)
		}
		for index, event := range logevent.ListEvents(record) {
			report.Events = append(report.Events, event)
			if slices.Contains(plan.Ambiguous, record.Decisions[index].ID) {
				report.Ambiguous = append(report.Ambiguous, event)
			}
		}
	}
	for _, record := range plan.DiscardedRecords {
		report.Discarded = append(report.Discarded, logevent.ListEvents(record)...)
	}
	return report
}

func (r repairReport) formatText() string {
	var text strings.Builder
	for _, key := range r.RefFiles {
		fmt.Fprintf(&text, "the log of the fork's source replaces the lost initial refs in %s\n", key)
	}
	if len(r.Slots) == 0 {
		return text.String() + fmt.Sprintf("%s: the log has no gap\n", r.Repository)
	}
	for _, event := range r.Events {
		text.WriteString(event.FormatText())
	}
	for _, event := range r.Ambiguous {
		text.WriteString("ambiguous: " + event.FormatText())
	}
	for _, event := range r.Discarded {
		text.WriteString("discarded: " + event.FormatText())
	}
	if len(r.AmbiguousSlots) > 0 {
		fmt.Fprintf(&text, "ambiguous: slots %v may have held operations that are not listed, such as one whose upload is lost\n", r.AmbiguousSlots)
	}
	if len(r.UnprovenSlots) > 0 {
		fmt.Fprintf(&text, "unproven: no later slot or checkpoint confirms that slots %v held no other push\n", r.UnprovenSlots)
	}
	if len(r.DamagedForks) > 0 {
		fmt.Fprintf(&text, "ambiguous: the logs of the forks %v are damaged, so their pins were not checked; repair them first if possible\n", r.DamagedForks)
	}
	if len(r.UnreadableSlots) > 0 {
		fmt.Fprintf(&text, "ambiguous: the store fails the reads of slots %v, but serves other keys; --force supersedes them\n", r.UnreadableSlots)
	}
	if len(r.EmptySlots) > 0 {
		fmt.Fprintf(&text, "slots %v are rebuilt without operations; any that they held is listed above, or its upload is lost\n", r.EmptySlots)
	}
	if r.DryRun {
		fmt.Fprintf(&text, "%s: would rebuild slots %v\n", r.Repository, r.Slots)
	} else {
		fmt.Fprintf(&text, "%s: rebuilt slots %v; run 'packlog verify %[1]s'\n", r.Repository, r.Slots)
	}
	return text.String()
}
