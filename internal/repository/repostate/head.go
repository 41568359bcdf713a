package repostate

import (
	"cmp"
	"strings"
)

// chooseHead returns the default branch after push, in a repository that has no explicit one. A
// ref-limited token must not choose it, so the branches of earlier pushes count only under a conventional name.
func (s *State) chooseHead(push *Push, operation *Operation) string {
	if _, exists := s.Refs.Get(s.Head); exists {
		return s.Head
	}
	if operation.IsRefLimited {
		return DefaultHead
	}
	for _, name := range conventionalHeads {
		if _, exists := s.Refs.Get(name); exists {
			return name
		}
	}
	if operation.IsVersion1 {
		for branch := range s.Refs.WithPrefix(branchPrefix) {
			return branch.Name
		}
	}
	return cmp.Or(push.findFirstBranch(), DefaultHead)
}

// findFirstBranch returns the least name among the branches that the push sets, or "".
func (p *Push) findFirstBranch() (name string) {
	for _, update := range p.Updates {
		if !update.New.IsZero() && strings.HasPrefix(update.Name, branchPrefix) && (name == "" || update.Name < name) {
			name = update.Name
		}
	}
	return name
}
