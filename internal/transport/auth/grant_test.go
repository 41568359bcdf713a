package auth_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestRepositoryPatterns(t *testing.T) {
	for _, test := range []struct {
		pattern  string
		name     reponame.Name
		expected bool
	}{
		{"*", "acme/app", true},
		{"*/*", "acme/app", true},
		{"acme/app", "acme/app", true},
		{"/Acme/App.git/", "acme/app", true},
		{"acme/app", "acme/app2", false},
		{"acme/app", "acme/ap", false},
		{"acme/app", "xacme/app", false},
		{"acme/a.p", "acme/app", false},
		{"acme/*", "acme/app", true},
		{"acme/*", "acme-corp/app", false},
		{"*/app", "acme/my-app", false},
		{"acme/agent-*", "acme/agent-7", true},
	} {
		grant, err := (&auth.Grant{Subject: "s", Scope: auth.ScopeRead, Repositories: []string{test.pattern}}).Normalize()
		require.NoError(t, err)
		assert.Equal(t, test.expected, grant.Allows(test.name, auth.ScopeRead), "%s against %s", test.pattern, test.name)
	}
}

func TestScopeIncludesLowerScopes(t *testing.T) {
	grant := auth.Grant{Scope: auth.ScopeWrite, Repositories: []string{"*"}}
	require.NoError(t, grant.Authorize("a/b", auth.ScopeRead))
	require.NoError(t, grant.Authorize("a/b", auth.ScopeWrite))
	require.ErrorIs(t, grant.Authorize("a/b", auth.ScopeAdmin), auth.ErrForbidden)
}

func TestRefPatterns(t *testing.T) {
	grant := auth.Grant{Refs: []string{"refs/heads/agent-7/*", "refs/tags/v1"}}
	for _, name := range []string{"refs/heads/agent-7/x", "refs/heads/agent-7/x/y", "refs/tags/v1"} {
		assert.NoError(t, grant.AuthorizeRef(name), name)
	}
	for _, name := range []string{"refs/heads/agent-7", "refs/heads/agent-70/x", "refs/heads/Agent-7/x", "refs/tags/v10"} {
		assert.ErrorIs(t, grant.AuthorizeRef(name), auth.ErrForbidden, name)
	}
}

func TestShortRefPatternsAreQualified(t *testing.T) {
	grant, err := (&auth.Grant{Subject: "s", Scope: auth.ScopeWrite, Repositories: []string{"*"}, Refs: []string{"agent-7/*", "heads/main", "tags/v*"}}).Normalize()
	require.NoError(t, err)
	assert.Equal(t, []string{"refs/heads/agent-7/*", "refs/heads/main", "refs/tags/v*"}, grant.Refs)
}

func TestInvalidGrantsAreRefused(t *testing.T) {
	for expectedMessage, modify := range map[string]func(*auth.Grant){
		"invalid subject":                      func(g *auth.Grant) { g.Subject = "a\nb" },
		"missing scope":                        func(g *auth.Grant) { g.Scope = auth.ScopeNone },
		"missing repository pattern":           func(g *auth.Grant) { g.Repositories = nil },
		`invalid repository pattern "acme`:     func(g *auth.Grant) { g.Repositories = []string{"acme*"} },
		`invalid ref pattern "refs/heads/a b"`: func(g *auth.Grant) { g.Refs = []string{"a b"} },
		`invalid ref pattern "refs/a/"`:        func(g *auth.Grant) { g.Refs = []string{"refs/a/"} },
		"ref patterns require scope write":     func(g *auth.Grant) { g.Scope, g.Refs = auth.ScopeAdmin, []string{"refs/*"} },
	} {
		grant := auth.Grant{Subject: "s", Scope: auth.ScopeWrite, Repositories: []string{"*"}}
		modify(&grant)
		_, err := grant.Normalize()
		assert.ErrorContains(t, err, expectedMessage)
	}
}
