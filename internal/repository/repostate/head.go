package repostate

import (
	"cmp"
	"strings"
)

// chooseHead returns the default branch after push, in a repository that has no explicit one. A
// ref-limited token must not choose it, so the branches of earlier pushes count only under a conventional name.
func (s draftState) chooseHead(push *Push, operation *Operation) string {
	if _, exists := s.Refs.get(s.Head); exists {
		return s.Head
	}
	if operation.IsRefLimited {
		return DefaultHead
	}
	for _, name := range conventionalHeads {
		if _, exists := s.lookUpRef(name); exists {
			return name
		}
	}
	return cmp.Or(push.findFirstBranch(), DefaultHead)
}

func (s draftState) setHead(name string) {
	if name != s.Head {
		head, _ := s.lookUpRef(name)
		s.Head = name
		s.pinHead(head)
	}
}

// pinHead keeps head, the value of the default branch, among the changed refs, so that GetHeadID needs no block.
func (s draftState) pinHead(head Ref) {
	if s.Head != "" {
		head.Name = s.Head
		s.Refs.override(s.Slot, head)
	}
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
