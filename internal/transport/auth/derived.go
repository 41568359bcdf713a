package auth

import (
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/writelimit"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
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

// namespaceHashLength gives 42 bits. A collision can only revoke a token, and the names themselves may not fit one.
const namespaceHashLength = 7

func hashNamespace(namespace string) string {
	digest := sha256.Sum256([]byte(namespace))
	return base64.RawURLEncoding.EncodeToString(digest[:])[:namespaceHashLength]
}

// hashRevocableNamespaces concatenates the hashes of the namespaces whose revocation covers g.
func (g *Grant) hashRevocableNamespaces() string {
	hashes := []string{g.originNamespaceHashes}
	for _, namespace := range g.listRevocableNamespaces() {
		hashes = append(hashes, hashNamespace(namespace))
	}
	return strings.Join(hashes, "")
}

// listRevocationCandidates is listRevocableNamespaces or, if g has originNamespaceHashes, the namespaces of list with those hashes.
func (g *Grant) listRevocationCandidates(list revocation.List) []string {
	if g.originNamespaceHashes == "" {
		return g.listRevocableNamespaces()
	}
	isOwn := map[string]bool{}
	for hash := range slices.Chunk([]byte(g.originNamespaceHashes), namespaceHashLength) {
		isOwn[string(hash)] = true
	}
	return slices.DeleteFunc(list.ListNamespaces(), func(namespace string) bool { return !isOwn[hashNamespace(namespace)] })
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
