package repostate

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/refname"
)

// The limits of a repository's rules.
const (
	MaxRefRuleCount       = 100
	maxRequiredCheckCount = 20
	maxCheckNameLength    = 100
	maxExpirySeconds      = 100 * 365 * 24 * 60 * 60
)

// RefRule applies to the refs that match Pattern. Where several match, all of them apply.
type RefRule struct {
	Pattern string `cbor:"1,keyasint" json:"pattern"`
	// RequiredChecks holds each NAME for which refs/checks/COMMIT/NAME must exist before COMMIT is pushed to or merged into such a ref.
	RequiredChecks []string `cbor:"2,keyasint,omitempty" json:"required_checks,omitempty"`
	// ExpireAfterSeconds, unless 0, is the time without an update after which collection deletes such a ref.
	ExpireAfterSeconds int64 `cbor:"3,keyasint,omitempty" json:"expire_after_seconds,omitempty"`
}

func (r RefRule) isEmpty() bool { return len(r.RequiredChecks) == 0 && r.ExpireAfterSeconds == 0 }

func (r RefRule) getLifetime() time.Duration {
	return time.Duration(r.ExpireAfterSeconds) * time.Second
}

func (r RefRule) String() string {
	var parts []string
	if len(r.RequiredChecks) > 0 {
		parts = append(parts, "requires "+strings.Join(r.RequiredChecks, " "))
	}
	if r.ExpireAfterSeconds != 0 {
		parts = append(parts, "expires after "+r.getLifetime().String())
	}
	return r.Pattern + ": " + cmp.Or(strings.Join(parts, "; "), "none")
}

func (r RefRule) checkFields() Verdict {
	if err := refname.ValidatePattern(r.Pattern); err != nil {
		return reject(Invalid, "%v", err)
	}
	if seconds := r.ExpireAfterSeconds; seconds < 0 || seconds > maxExpirySeconds {
		return reject(Invalid, "refs cannot expire after %d seconds: expected a positive time of at most 100 years", seconds)
	}
	if len(r.RequiredChecks) > maxRequiredCheckCount {
		return reject(Invalid, "count of required checks exceeds the limit of %d", maxRequiredCheckCount)
	}
	for _, check := range r.RequiredChecks {
		if len(check) > maxCheckNameLength || refname.Validate("refs/checks/"+check) != nil {
			return reject(Invalid, "check %.120q must be valid as the end of a ref name, with at most %d bytes", check, maxCheckNameLength)
		}
	}
	return Verdict{}
}

// CheckRefRules rejects assigned if every repository would, or if no commit can pass the checks of a rule.
// The log accepts the latter, as stored slots require.
func CheckRefRules(assigned []RefRule) Verdict {
	if verdict := new(Settings).checkRefRules(assigned); !verdict.IsAccepted() {
		return verdict
	}
	for _, rule := range assigned {
		for _, check := range rule.RequiredChecks {
			if index := slices.IndexFunc(rule.RequiredChecks, func(other string) bool { return strings.HasPrefix(other, check+"/") }); index >= 0 {
				return reject(Invalid, "the refs of the checks %q and %q cannot both exist, since one is a directory of the other", check, rule.RequiredChecks[index])
			}
		}
	}
	return Verdict{}
}

// checkRefRules rejects assigned, the rules that replace those of s with the same patterns.
func (s *Settings) checkRefRules(assigned []RefRule) Verdict {
	if len(assigned) > MaxRefRuleCount || len(s.mergeRefRules(assigned)) > MaxRefRuleCount {
		return reject(Invalid, "count of ref rules exceeds the limit of %d", MaxRefRuleCount)
	}
	for index, rule := range assigned {
		if verdict := rule.checkFields(); !verdict.IsAccepted() {
			return verdict
		}
		if slices.ContainsFunc(assigned[:index], rule.hasSamePattern) {
			return reject(Invalid, "several ref rules have the pattern %s", rule.Pattern)
		}
	}
	return Verdict{}
}

func (r RefRule) hasSamePattern(other RefRule) bool { return r.Pattern == other.Pattern }

func (s *Settings) mergeRefRules(assigned []RefRule) []RefRule {
	kept := copyWithout(s.RefRules, func(rule RefRule) bool { return slices.ContainsFunc(assigned, rule.hasSamePattern) })
	return slices.SortedFunc(slices.Values(append(kept, copyWithout(assigned, RefRule.isEmpty)...)),
		func(left, right RefRule) int { return strings.Compare(left.Pattern, right.Pattern) })
}

// getRefRule returns the rule with exactly that pattern, which may be empty.
func (s *Settings) getRefRule(pattern string) RefRule {
	empty := RefRule{Pattern: pattern}
	if index := slices.IndexFunc(s.RefRules, empty.hasSamePattern); index >= 0 {
		return s.RefRules[index]
	}
	return empty
}

// ListMissingChecks returns the check refs that must be created before commit may be pushed to or merged into the ref name.
func (v RefView) ListMissingChecks(name string, commit object.ID) []string {
	return slices.DeleteFunc(v.ListRequiredChecks(name, commit), func(checkName string) bool {
		_, exists := v.Get(checkName)
		return exists
	})
}

// ListRequiredChecks returns the check refs that must exist when commit is pushed to or merged into the ref name.
func (s *Settings) ListRequiredChecks(name string, commit object.ID) (required []string) {
	for _, rule := range s.RefRules {
		if len(rule.RequiredChecks) == 0 || !refname.Match(rule.Pattern, name) {
			continue
		}
		for _, check := range rule.RequiredChecks {
			if checkName := fmt.Sprintf("refs/checks/%s/%s", commit, check); !slices.Contains(required, checkName) {
				required = append(required, checkName)
			}
		}
	}
	return required
}

// MayHaveChangedChecks reports whether ListMissingChecks can differ from its result after afterSlot.
func (v RefView) MayHaveChangedChecks(name string, commit object.ID, afterSlot uint64) bool {
	return max(v.ConfiguredSlot, v.DeletedSlot) > afterSlot || slices.ContainsFunc(v.ListRequiredChecks(name, commit), func(checkName string) bool {
		ref, isKnown := v.findLastChange(checkName, afterSlot)
		return ref.Slot > afterSlot || !isKnown && v.TombstoneHorizon > afterSlot
	})
}

// checkRequiredChecks covers the new value of a ref or, since a merge creates that commit, each merged source.
// With Push.ChecksPeeledTags, the checks of the commit of an annotated tag suffice too.
func (s *State) checkRequiredChecks(update *RefUpdate, operation *Operation) Verdict {
	if len(s.RefRules) == 0 || update.New.IsZero() || update.New == update.Old {
		return Verdict{}
	}
	commits := []object.ID{update.New}
	if operation.Push.ChecksPeeledTags {
		if !update.Peeled.IsZero() && len((RefView{s}).ListMissingChecks(update.Name, update.New)) > 0 {
			commits[0] = update.Peeled
		}
	} else if operation.Merges != nil {
		commits = operation.Merges.listMergedCommits()
	}
	for _, commit := range commits {
		if missing := (RefView{s}).ListMissingChecks(update.Name, commit); len(missing) > 0 {
			return reject(Protected, "required check is missing: %s does not exist", missing[0])
		}
	}
	return Verdict{}
}
