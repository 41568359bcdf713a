package repostate

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
)

// The log rejects an operation if something that it depends on changed after its observed slot. The instance of a
// delayed request may be unable to tell which slots preceded the request. The declarations here tell it which of
// those slots matter. See journal/late-writes.md.

// Effect is one thing that an accepted operation does. Effects are compared, and never stored.
type Effect struct {
	kind effectKind
	// name is that of a ref, a setting, a Git LFS object or a source repository.
	name  string
	value string
	oldID object.ID
}

type effectKind uint8

const (
	changesRef effectKind = iota
	// movesRef omits the new value, because a retry may push a descendant or build another commit.
	movesRef
	deletesRef
	changesSetting
	assignsSetting
	addsLFSObject
	createsRepository
	restoresRepository
	completesRename
	freesName
)

// Dependency is one part of the state on which an operation depends.
type Dependency struct {
	// ChangedSlot is the slot of its last change. With Change, it is only an upper bound.
	ChangedSlot uint64
	// ChangedAt is the time of ChangedSlot, or 0 if the state lacks that.
	ChangedAt Timestamp
	// Change, unless nil, is an effect of every change.
	Change *Effect
	// IsOverwritten means that the operation can undo any change.
	IsOverwritten bool
	// CopyEffects holds the effects by which another copy of the operation is recognized. If a
	// slot has one, the change may be the rollback of that copy, which the operation would undo.
	CopyEffects []Effect
	// Updates holds the ref updates whose new values that copy would have stored.
	Updates []RefUpdate
	// IsRef is false for a setting and for the identity of the repository.
	IsRef bool
}

// ListDependencies returns the dependencies of operation that may have changed after afterSlot.
// It omits those that the operation would not modify, and those whose value already rejects it.
func (v RefView) ListDependencies(operation *Operation, afterSlot uint64) (dependencies []Dependency) {
	add := func(dependency Dependency) {
		if dependency.ChangedSlot > afterSlot {
			dependencies = append(dependencies, dependency)
		}
	}
	for _, dependency := range v.listNameDependencies(operation, afterSlot) {
		add(dependency)
	}
	for assignment := range operation.GetConfigure().iterateAssignments() {
		if !v.hasSetting(assignment) {
			change := &Effect{kind: changesSetting, name: assignment.name}
			add(Dependency{ChangedSlot: v.ConfiguredSlot, Change: change, CopyEffects: []Effect{assignment}})
		}
	}
	for index := 0; operation.Push != nil && index < len(operation.Push.Updates); index++ {
		update := &operation.Push.Updates[index]
		ref, isKnown := v.findLastChange(update.Name, afterSlot)
		if !isKnown {
			ref.Slot = v.TombstoneHorizon
		}
		if ref.Slot > afterSlot && ref.ID == update.Old && update.Old != update.New {
			add(Dependency{
				ChangedSlot: ref.Slot, ChangedAt: ref.UpdatedAt, Change: &Effect{kind: changesRef, name: update.Name}, IsRef: true,
				// A restoration takes its old value from the state, so that value protects no change.
				IsOverwritten: operation.Push.IsRestoration(),
				CopyEffects:   []Effect{update.getEffect()}, Updates: operation.Push.Updates[index : index+1],
			})
		}
	}
	return dependencies
}

// listNameDependencies covers which repository holds the name, or that none does.
func (s *State) listNameDependencies(operation *Operation, afterSlot uint64) []Dependency {
	if max(s.CreatedSlot, s.DeletedSlot) <= afterSlot {
		return nil
	}
	creation, deletion := Dependency{ChangedSlot: s.CreatedSlot}, Dependency{ChangedSlot: s.DeletedSlot}
	var copyEffects []Effect
	for effect := range operation.IterateEffects() {
		if effect.kind != changesRef && effect.kind != changesSetting {
			copyEffects = append(copyEffects, effect)
		}
	}
	switch {
	case operation.Push != nil, operation.AddLFSObjects != nil: // These create the repository under a free name.
		deletion.IsOverwritten, deletion.CopyEffects = s.Status == Deleted, copyEffects
		if push := operation.Push; push != nil {
			deletion.IsOverwritten, deletion.Updates = deletion.IsOverwritten || push.IsRestoration(), push.Updates
		}
		return []Dependency{deletion}
	case operation.Create != nil:
		if s.Status == Redirected { // Any later request may have written the redirect.
			deletion.ChangedSlot = s.FrozenSlot
		}
		creation.IsOverwritten, deletion.CopyEffects = true, copyEffects
	default:
		deletion.IsOverwritten, creation.CopyEffects = true, copyEffects
	}
	return []Dependency{creation, deletion}
}

// IterateEffects yields the effects that the operation has if it is accepted.
func (o *Operation) IterateEffects() iter.Seq[Effect] {
	return func(yield func(Effect) bool) {
		for assignment := range o.GetConfigure().iterateAssignments() {
			if !yield(assignment) || !yield(Effect{kind: changesSetting, name: assignment.name}) {
				return
			}
		}
		switch {
		case o.Push != nil:
			for _, update := range o.Push.Updates {
				if update.Old != update.New && (!yield(update.getEffect()) || !yield(Effect{kind: changesRef, name: update.Name})) {
					return
				}
			}
		case o.AddLFSObjects != nil:
			for _, added := range o.AddLFSObjects.Objects {
				if !yield(Effect{kind: addsLFSObject, name: added.OID}) {
					return
				}
			}
		case o.Create != nil:
			yield(o.Create.getEffect())
		case o.Delete != nil:
			yield(Effect{kind: freesName})
		}
	}
}

func (u *RefUpdate) getEffect() Effect {
	if u.New.IsZero() {
		return Effect{kind: deletesRef, name: u.Name, oldID: u.Old}
	}
	return Effect{kind: movesRef, name: u.Name, oldID: u.Old}
}

func (c *Create) getEffect() Effect {
	switch {
	case c.RestoredPinID != 0:
		return Effect{kind: restoresRepository}
	case c.Settings.RenamedFrom != "":
		return Effect{kind: completesRename, name: string(c.Settings.RenamedFrom)}
	default:
		return Effect{kind: createsRepository, name: string(c.Settings.ForkedFrom)}
	}
}

// The names of settings in an Effect. Each protected pattern is a setting too, and no pattern has a space.
const (
	headSetting       = "default branch"
	missingLFSSetting = "missing Git LFS objects"
	refRulePrefix     = "rule "
)

// iterateAssignments yields one assignsSetting for each setting of c, which may be nil.
func (c *Configure) iterateAssignments() iter.Seq[Effect] {
	var assignments []Effect
	add := func(value any, names ...string) {
		for _, name := range names {
			assignments = append(assignments, Effect{kind: assignsSetting, name: name, value: fmt.Sprint(value)})
		}
	}
	if c != nil {
		add(true, c.Protect...)
		add(false, c.Unprotect...)
		for _, rule := range c.RefRules {
			add(rule, refRulePrefix+rule.Pattern)
		}
		if c.Head != "" {
			add(c.Head, headSetting)
		}
		if c.MissingLFSObjects != nil {
			add(*c.MissingLFSObjects, missingLFSSetting)
		}
	}
	return slices.Values(assignments)
}

func (s *Settings) hasSetting(assignment Effect) bool {
	if pattern, isRule := strings.CutPrefix(assignment.name, refRulePrefix); isRule {
		return assignment.value == s.getRefRule(pattern).String()
	}
	switch assignment.name {
	case headSetting:
		return assignment.value == s.Head
	case missingLFSSetting:
		return assignment.value == fmt.Sprint(s.MissingLFSObjects)
	default:
		return assignment.value == fmt.Sprint(slices.Contains(s.Protected, assignment.name))
	}
}

// RestoreOptionPrefix and a slot form the push option of the restoration of a ref.
const RestoreOptionPrefix = "restore-slot="

// IsRestoration reports whether the push sets a ref to a former value, whatever the current one is.
func (p *Push) IsRestoration() bool {
	return len(p.Options) == 1 && strings.HasPrefix(p.Options[0], RestoreOptionPrefix)
}
