// Package knownbug marks a test as expected to fail because of a bug that docs/known-issues.md lists,
// or of a limit that docs/limits.md or docs/assumptions.md states.
//
// The test sets up its scenario with ordinary assertions, and expresses the
// promised behavior as an error that is nil if the promise holds.
package knownbug

import (
	"regexp"
	"testing"
)

// ExpectFailure ends the test. It skips the test if violation matches the regular expression
// symptomPattern, and fails it if violation is another error or is nil, which means that the bug is gone.
func ExpectFailure(t testing.TB, violation error, symptomPattern string) {
	t.Helper()
	switch {
	case violation == nil:
		t.Fatalf("the known bug with symptom %q is gone: assert the correct behavior, and remove the entry from docs/known-issues.md", symptomPattern)
	case regexp.MustCompile(symptomPattern).MatchString(violation.Error()):
		t.Skipf("known bug: %v", violation)
	default:
		t.Fatalf("the failure does not match the known symptom %q: %v", symptomPattern, violation)
	}
}

// ExpectIntermittentFailure is ExpectFailure for a bug that depends on scheduling or wall time.
// A run without a violation is logged and passes, since it does not prove that the bug is gone.
func ExpectIntermittentFailure(t testing.TB, violation error, symptomPattern string) {
	t.Helper()
	if violation == nil {
		t.Logf("the known bug with symptom %q did not occur in this run, and may be gone", symptomPattern)
		return
	}
	ExpectFailure(t, violation, symptomPattern)
}
