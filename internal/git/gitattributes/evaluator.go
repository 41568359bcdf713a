package gitattributes

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/process/admission"
)

// stepsPerCheck is about a millisecond of matching.
const stepsPerCheck = 1 << 17

// Evaluator looks up attributes within a limit of steps for all its lookups. A step is about
// one byte of a rule that is compared or applied. It is not safe for concurrent use.
type Evaluator struct{ stepCount, maxStepCount int64 }

// NewEvaluator returns an Evaluator whose lookups fail with ErrTooLarge after maxStepCount steps.
func NewEvaluator(maxStepCount int64) *Evaluator { return &Evaluator{maxStepCount: maxStepCount} }

// lookup is the evaluation of the rules for one path. Once err is set, no pattern matches.
type lookup struct {
	*Evaluator
	ctx         context.Context //nolint:containedctx // A lookup lives as long as one call.
	ignoresCase bool
	err         error
}

// chargeSteps reports whether the lookup may continue.
func (l *lookup) chargeSteps(count int) bool {
	previousCount := l.stepCount
	if l.stepCount += int64(count); l.stepCount > l.maxStepCount || l.stepCount/stepsPerCheck != previousCount/stepsPerCheck {
		l.checkLimits()
	}
	return l.err == nil
}

func (l *lookup) checkLimits() {
	admission.Yield(l.ctx)
	if l.err = cmp.Or(l.err, l.ctx.Err()); l.err == nil && l.stepCount > l.maxStepCount {
		l.err = fmt.Errorf("%w: matching their patterns with the paths exceeds %d steps", ErrTooLarge, l.maxStepCount)
	}
}

// Values holds the attributes of one path by name. An absent one is Unspecified.
type Values map[string]Value

// GetValues returns the attributes names of the file filePath.
func (e *Evaluator) GetValues(ctx context.Context, rules *Rules, filePath string, names ...string) (Values, error) {
	return (&lookup{Evaluator: e, ctx: ctx}).evaluateRules(rules, filePath, names)
}

// HasLFSFilter reports whether the file filePath has filter=lfs, with or without git's setting core.ignoreCase.
func (e *Evaluator) HasLFSFilter(ctx context.Context, rules *Rules, filePath string) (bool, error) {
	for _, ignoresCase := range []bool{false, true} {
		values, err := (&lookup{Evaluator: e, ctx: ctx, ignoresCase: ignoresCase}).evaluateRules(rules, filePath, []string{"filter"})
		if err != nil || values["filter"].Text == "lfs" {
			return err == nil, err
		}
	}
	return false, nil
}

// evaluateRules visits the rules in order of precedence: the innermost file first, and its last line first.
func (l *lookup) evaluateRules(rules *Rules, filePath string, names []string) (Values, error) {
	values, decidedMacros := Values{}, map[string]struct{}{}
	l.chargeSteps(len(filePath))
	for file := rules; file != nil && l.chargeSteps(len(filePath)); file = file.parent {
		relativePath, isInside := strings.CutPrefix(filePath, file.prefix)
		if !isInside {
			continue
		}
		components := strings.Split(relativePath, "/")
		for rule := range file.listCandidates(relativePath) {
			if l.matchesPath(file.text[rule.start:rule.patternEnd], components) {
				l.visitAssignments(file.text[rule.patternEnd:rule.end], rules.macros, decidedMacros, func(assigned assignment) {
					if _, isDecided := values[assigned.name]; !isDecided && slices.Contains(names, assigned.name) {
						values[assigned.name] = assigned.value
					}
				})
			}
			if l.err != nil || len(values) == len(names) {
				return values, l.err
			}
		}
	}
	return values, l.err
}

// visitAssignments visits the assignments in text, last first. It expands each macro that is set and not yet in decidedMacros.
func (l *lookup) visitAssignments(text string, macros map[string]string, decidedMacros map[string]struct{}, visit func(assignment)) {
	const stepsPerAssignment = 8
	for stack := []string{text}; len(stack) > 0; {
		last := len(stack) - 1
		remainder := strings.TrimRight(stack[last], whitespace)
		if remainder == "" {
			stack = stack[:last]
			continue
		}
		start := strings.LastIndexAny(remainder, whitespace) + 1
		if !l.chargeSteps(stepsPerAssignment + len(stack[last]) - start) {
			return
		}
		stack[last] = remainder[:start]
		assigned := parseAssignment(remainder[start:])
		visit(assigned)
		if expansion, isMacro := macros[assigned.name]; isMacro {
			if _, isDecided := decidedMacros[assigned.name]; !isDecided && assigned.value.State == Set {
				stack = append(stack, expansion)
			}
			decidedMacros[assigned.name] = struct{}{}
		}
	}
}
