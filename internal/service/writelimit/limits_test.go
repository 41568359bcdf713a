package writelimit

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPathPatterns(t *testing.T) {
	for _, test := range []struct{ patterns, denied, allowed string }{
		{".github/workflows .github/workflows/ /.github/workflows ./.github/workflows .github/workflows/* .GitHub/workflows/**",
			".github/workflows/ci.yml .github/Workflows/a/b .github/workflows .github", ".github/workflows2/a .github/a a/.github/workflows/b .git"},
		{"*.pem **/*.pem", "key.pem a/b/KEY.PEM a.pem/b", "pem key.pem2 a/key"},
		{".env **/.env", ".env a/.env", "a.env .env2"},
		{"/Makefile", "makefile", "a/Makefile"},
		{"services/*/deploy", "services/a/deploy/b", "services/a/b/deploy services/a"},
		{"a/**/b", "a/b a/x/y/b/c", "b a/x"},
	} {
		for pattern := range strings.FieldsSeq(test.patterns) {
			limits := Limits{DeniedPaths: []string{pattern}}
			require.NoError(t, limits.Validate())
			matcher := limits.NewPathMatcher()
			for path := range strings.FieldsSeq(test.denied) {
				require.ErrorIs(t, matcher.CheckFile(path), ErrExceeded, "%s %s", pattern, path)
				for index, character := range path {
					assert.True(t, character != '/' || matcher.MayMatchBelow(path[:index]), "%s %s", pattern, path[:index])
				}
			}
			for path := range strings.FieldsSeq(test.allowed) {
				require.NoError(t, matcher.CheckFile(path))
			}
		}
	}
	assert.False(t, Limits{DeniedPaths: []string{".github/workflows"}}.NewPathMatcher().MayMatchBelow("src"))
	for _, pattern := range []string{"", "/", " ", "!a", "a//b", "../a", "[a", strings.Repeat("a", maxPathPatternLength+1)} {
		assert.Error(t, Limits{DeniedPaths: []string{pattern}}.Validate(), pattern)
	}
}

func TestRateLimiterRefillsTheBudgetOfEachSubject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, policy := NewRateLimiter(), Policy{Limits: Limits{MaxWritesPerMinute: 6}, Subject: "agent"}
		for range 6 {
			require.NoError(t, limiter.AdmitWrite(policy))
		}
		exceeded, _ := errors.AsType[RateError](limiter.AdmitWrite(policy))
		assert.Equal(t, 10, exceeded.RetryAfterSeconds)
		require.NoError(t, limiter.AdmitWrite(Policy{Limits: policy.Limits, Subject: "other"}))
		time.Sleep(9 * time.Second)
		require.ErrorIs(t, limiter.AdmitWrite(policy), ErrExceeded)
		time.Sleep(time.Second)
		require.NoError(t, limiter.AdmitWrite(policy))
		require.ErrorIs(t, limiter.AdmitWrite(policy), ErrExceeded)
	})
}
