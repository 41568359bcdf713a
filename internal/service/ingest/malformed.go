package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
)

// malformedHistoryHint ends the refusal of an object that Request.OnMalformedObject would admit.
const malformedHistoryHint = "if it is in old history that cannot be rewritten, an operator can run 'packlog repo import --allow-malformed-history'"

// validateObject validates parsed and calls visit for its references, except those that a tree shares with its delta base.
func (g *objectGraph) validateObject(parsed pack.ParsedObject, visit object.ReferenceVisitor) error {
	base := parsed.BaseContent
	if _, isMalformed := g.malformedTrees.Load(parsed.BaseID); isMalformed {
		base = nil
	}
	err := object.ValidateAndVisitChanges(g.format, parsed.Type, parsed.Content, base, visit, g.addGitmodules)
	if err == nil {
		return nil
	}
	switch err = fmt.Errorf("%s %s: %w", parsed.Type, parsed.ID, err); {
	case !errors.Is(err, object.ErrInvalid) || parsed.Type != object.TypeTree || !isMalformedTree(g.format, parsed.Content):
		return err
	case g.onMalformedObject == nil:
		g.unadmittedTrees.Store(parsed.ID, fmt.Errorf("%w; %s", err, malformedHistoryHint))
	default:
		g.onMalformedObject(err)
	}
	g.malformedTrees.Store(parsed.ID, true)
	return object.VisitReferences(g.format, parsed.Type, parsed.Content, visit)
}

// addThinBase records a stored tree on which received trees are deltas. If an
// import brought it in, the entries that they share with it need validation too.
func (g *objectGraph) addThinBase(id object.ID, content []byte) error {
	if isMalformedTree(g.format, content) {
		g.malformedTrees.Store(id, true)
	}
	return g.chargeMemory(g.trees.addStoredTree(id, content))
}

// isMalformedTree reports whether validation refuses a tree that git can still traverse and transfer.
func isMalformedTree(format object.Format, content []byte) bool {
	requireID := func(id object.ID, _ object.Type) error {
		if id.IsZero() {
			return object.ErrInvalid
		}
		return nil
	}
	return object.ValidateAndVisitChanges(format, object.TypeTree, content, nil, requireID, func(object.ID) {}) != nil &&
		object.VisitReferences(format, object.TypeTree, content, requireID) == nil
}

// admitMalformed passes the rejection of an object's content to Request.OnMalformedObject, or else adds the hint to it.
func (p *pendingPush) admitMalformed(err error) error {
	switch {
	case !isRejection(err):
		return err
	case p.request.OnMalformedObject == nil:
		return newRejection("", "%v; %s", err, malformedHistoryHint)
	}
	p.request.OnMalformedObject(err)
	return nil
}

// checkMalformedTrees refuses a malformed tree unless the repository stores it, because a client that has not fetched sends old history again.
func (p *pendingPush) checkMalformedTrees(ctx context.Context) error {
	var ids []object.ID
	for id := range p.graph.unadmittedTrees.Range {
		ids = append(ids, id.(object.ID))
	}
	added, err := p.basis.selectNewObjects(ctx, ids)
	if len(added) == 0 {
		return err
	}
	cause, _ := p.graph.unadmittedTrees.Load(slices.MinFunc(added, object.ID.Compare))
	return &PackError{absentTreeError{cause.(error)}}
}

// absentTreeError is the fault of a tree that the basis lacks. Like a rejection, it is final only on fresh state.
type absentTreeError struct{ error }

func (e absentTreeError) Unwrap() error { return e.error }
