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

// defaultCheckTimeout is the time for which the first entry of a merge queue waits for its checks.
const defaultCheckTimeout = time.Hour

// RefRule applies to the refs that match Pattern. Where several match, all of them apply.
type RefRule struct {
	Pattern string `cbor:"1,keyasint" json:"pattern"`
	// RequiredChecks holds each check that COMMIT must have passed before it is pushed to or merged into such a ref:
	// by a ReportCheck or, without a merge queue, by the existence of refs/checks/COMMIT/NAME.
	RequiredChecks []string `cbor:"2,keyasint,omitempty" json:"required_checks,omitempty"`
	// ExpireAfterSeconds, unless 0, is the time without an update after which collection deletes such a ref.
	ExpireAfterSeconds int64 `cbor:"3,keyasint,omitempty" json:"expire_after_seconds,omitempty"`
	// MergeQueue gives each matching branch a merge queue. Its every new value then needs a successful ReportCheck for each required check.
	MergeQueue bool `cbor:"160,keyasint,omitempty" json:"merge_queue,omitempty"`
	// CheckTimeoutSeconds, unless 0, replaces defaultCheckTimeout.
	CheckTimeoutSeconds int64 `cbor:"161,keyasint,omitempty" json:"check_timeout_seconds,omitempty"`
}

func (r RefRule) isEmpty() bool { return len(r.RequiredChecks) == 0 && r.ExpireAfterSeconds == 0 }

func (r RefRule) getLifetime() time.Duration {
	return time.Duration(r.ExpireAfterSeconds) * time.Second
}

func (r RefRule) getCheckTimeout() time.Duration {
	return cmp.Or(time.Duration(r.CheckTimeoutSeconds)*time.Second, defaultCheckTimeout)
}

func (r RefRule) String() string {
	var parts []string
	if len(r.RequiredChecks) > 0 {
		parts = append(parts, "requires "+strings.Join(r.RequiredChecks, " "))
	}
	if r.MergeQueue {
		parts = append(parts, "merge queue")
	}
	if r.CheckTimeoutSeconds != 0 {
		parts = append(parts, "checks time out after "+r.getCheckTimeout().String())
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
		if verdict := validateCheckName(check); !verdict.IsAccepted() {
			return verdict
		}
	}
	switch seconds := r.CheckTimeoutSeconds; {
	case r.MergeQueue && len(r.RequiredChecks) == 0:
		return reject(Invalid, "the rule of a merge queue must have at least one required check")
	case seconds != 0 && !r.MergeQueue:
		return reject(Invalid, "only the rule of a merge queue can have a check timeout")
	case seconds < 0 || seconds > maxExpirySeconds:
		return reject(Invalid, "checks cannot time out after %d seconds: expected a positive time of at most 100 years", seconds)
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

// HasMergeQueue reports whether name is a branch that moves only to commits with successful checks.
func (s *Settings) HasMergeQueue(name string) bool { return s.GetCheckTimeout(name) != 0 }

// GetCheckTimeout returns the shortest timeout of the rules that give the branch name a merge queue, or 0 if none does.
func (s *Settings) GetCheckTimeout(name string) (timeout time.Duration) {
	for _, rule := range s.RefRules {
		if rule.MergeQueue && strings.HasPrefix(name, branchPrefix) && refname.Match(rule.Pattern, name) {
			timeout = min(cmp.Or(timeout, rule.getCheckTimeout()), rule.getCheckTimeout())
		}
	}
	return timeout
}

// ListMissingChecks returns the check refs of the checks that commit must pass before it may be pushed to or merged into the ref name.
func (v RefView) ListMissingChecks(name string, commit object.ID) (missing []string) {
	for _, check := range v.listRequiredCheckNames(name) {
		if _, exists := v.Get(getCheckRef(commit, check)); !exists && v.GetCheck(commit, check).State != CheckSuccess {
			missing = append(missing, getCheckRef(commit, check))
		}
	}
	return missing
}

func getCheckRef(commit object.ID, check string) string {
	return fmt.Sprintf("refs/checks/%s/%s", commit, check)
}

// HasRequiredChecks reports whether a rule requires a check for the ref name.
func (s *Settings) HasRequiredChecks(name string) bool {
	return len(s.listRequiredCheckNames(name)) > 0
}

func (s *Settings) listRequiredCheckNames(name string) (required []string) {
	for _, rule := range s.RefRules {
		if len(rule.RequiredChecks) == 0 || !refname.Match(rule.Pattern, name) {
			continue
		}
		for _, check := range rule.RequiredChecks {
			if !slices.Contains(required, check) {
				required = append(required, check)
			}
		}
	}
	return required
}

// MayHaveChangedChecks reports whether ListMissingChecks can differ from its result after afterSlot.
func (v RefView) MayHaveChangedChecks(name string, commit object.ID, afterSlot uint64) bool {
	return max(v.ConfiguredSlot, v.DeletedSlot) > afterSlot || slices.ContainsFunc(v.listRequiredCheckNames(name), func(check string) bool {
		ref, isKnown := v.findLastChange(getCheckRef(commit, check), afterSlot)
		return max(ref.Slot, v.GetCheck(commit, check).ReportedSlot) > afterSlot || !isKnown && v.TombstoneHorizon > afterSlot
	})
}

// checkRequiredChecks covers the new value of a ref or, since a merge creates that commit, each merged source.
// With Push.ChecksPeeledTags, the checks of the commit of an annotated tag suffice too.
func (s *State) checkRequiredChecks(update *RefUpdate, operation *Operation) Verdict {
	if s.HasMergeQueue(update.Name) {
		return s.checkQueueBranch(update)
	}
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
