package auth

import (
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

// listRevocableNamespaces returns the namespaces whose revocation covers g.
func (g *Grant) listRevocableNamespaces() (namespaces []string) {
	if g.isDerived {
		return g.originNamespaces
	}
	for _, pattern := range g.Repositories {
		if namespace, _, _ := strings.Cut(pattern, "/"); !strings.Contains(namespace, "*") {
			namespaces = append(namespaces, namespace)
		}
	}
	slices.Sort(namespaces)
	return slices.Compact(namespaces)
}

// deriveGrant returns a copy of g with only scope on the repository name, which g must allow. Exactly the revocations of g cover it.
func (g *Grant) deriveGrant(name reponame.Name, scope Scope) *Grant {
	derived := *g
	derived.isDerived, derived.originNamespaces = true, g.listRevocableNamespaces()
	derived.Scope, derived.Repositories = scope, []string{string(name)}
	return &derived
}

// DeriveLFSGrant returns the part of g that gives scope on the Git LFS objects of the repository name, until expiresAt at the latest.
func (g *Grant) DeriveLFSGrant(name reponame.Name, scope Scope, expiresAt time.Time) *Grant {
	derived := g.deriveGrant(name, scope)
	derived.IsLFSOnly = true
	if scope != ScopeWrite {
		derived.Refs, derived.MergeRefs, derived.Limits = nil, nil, writelimit.Limits{}
	}
	if g.ExpiresAt.IsZero() || expiresAt.Before(g.ExpiresAt) {
		derived.ExpiresAt = expiresAt
	}
	return derived
}
