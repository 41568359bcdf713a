package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// ErrUnlikelyVerdicts accompanies ErrUnrepairable if an ambiguous push that the Plan rejects may hold a missing object.
var ErrUnlikelyVerdicts = errors.New("the ambiguous verdicts would leave an object missing")

// CheckClosure reads the packs that are live after the repair. It returns
// ErrUnrepairable if a ref or an object would then refer to an object that is lost, or if a pack of Records is damaged.
func (p *Plan) CheckClosure(ctx context.Context, options verify.Options) error {
	if p.state == nil {
		return nil
	}
	p.isClosureChecked = true
	problems, err := verify.ListObjectProblems(ctx, p.name, p.state, options)
	if err != nil {
		return p.explainReadError(ctx, err)
	}
	for _, problem := range problems {
		if problem.Kind == "pack" {
			p.damagedPackKeys = append(p.damagedPackKeys, problem.Subject)
		}
		if p.hasPackDecision(func(decision repostate.Decision) bool { return decision.Operation.Pack.Key == problem.Subject }) && problem.Kind == "pack" {
			return fmt.Errorf("%w of %s: pack %s: %s; nothing was changed. Restore that key from a backup, or delete it, and run repair again",
				ErrUnrepairable, p.name, problem.Subject, problem.Message)
		}
	}
	switch problems = slices.DeleteFunc(problems, func(problem verify.Problem) bool { return problem.Kind == "pack" }); {
	case len(problems) == 0:
		return nil
	case p.ReplacesSlot():
		return p.reportHistoryConflict(ctx, options.Logs)
	case p.hasPackDecision(func(decision repostate.Decision) bool {
		return !decision.Verdict.IsAccepted() && slices.Contains(p.Ambiguous, decision.ID)
	}):
		return fmt.Errorf("%w of %s: %w: %s: %s; nothing was changed. Name each push that was acknowledged with --prefer COMMIT",
			ErrUnrepairable, p.name, ErrUnlikelyVerdicts, problems[0].Subject, problems[0].Message)
	}
	return fmt.Errorf("%w of %s: %s: %s; nothing was changed. Restore the lost upload from a backup, or pass --force and then delete the refs that need it",
		ErrUnrepairable, p.name, problems[0].Subject, problems[0].Message)
}

// hasPackDecision reports whether Records has a decision on an operation with a pack that matches.
func (p *Plan) hasPackDecision(matches func(repostate.Decision) bool) bool {
	return slices.ContainsFunc(p.Records, func(record *repostate.SlotRecord) bool {
		return slices.ContainsFunc(record.Decisions, func(decision repostate.Decision) bool { return decision.Operation.Pack != nil && matches(decision) })
	})
}

// ErrDamageRemains reports a repository that `packlog verify` finds damaged after its repair.
var ErrDamageRemains = errors.New("still damaged")

// CheckResult runs the whole check of `packlog verify` after Execute. No repair of the log restores a pack or an object.
func (p *Plan) CheckResult(ctx context.Context, options verify.Options) error {
	report, err := verify.Check(ctx, p.name, options)
	if err != nil || len(report.Problems) == 0 {
		return err
	}
	problem := report.Problems[0]
	return fmt.Errorf("repository %s is %w: %s %s: %s; run 'packlog verify %[1]s' for all problems", p.name, ErrDamageRemains, problem.Kind, problem.Subject, problem.Message)
}
