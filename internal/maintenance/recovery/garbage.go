package recovery

import (
	"cmp"
	"context"
	"maps"
	"strings"

	"github.com/veltrane/packlog/internal/repository/keys"
)

// planGarbage disposes of the keys that lost slots wrote. Their slot numbers will be used again,
// so none of them may ever be committed: each is deleted, or fenced if a fork has inherited it.
func (p *planner) planGarbage(context.Context) error {
	isProtected := p.listProtectedKeys()
	unknown := p.findUnknownState()
	for _, d := range p.listUndamagedDrafts() {
		if unknown != nil {
			d.protectUndecidedObjects(isProtected)
		}
		if err := d.planGarbage(isProtected); err != nil {
			return err
		}
	}
	return nil
}

// protectUndecidedObjects adds to isProtected the undecided packs and Git LFS objects of d, which a name with an unknown state may have inherited.
// A run that finds the log of that fork links them, and one that discards it deletes them.
func (d *draft) protectUndecidedObjects(isProtected map[string]bool) {
	for _, key := range d.listUndecidedKeys() {
		if mayHoldObjects(key) {
			isProtected[getProtectionKey(key)] = true
		}
	}
}

// listProtectedKeys returns the set of the keys that any draft protects.
func (p *planner) listProtectedKeys() map[string]bool {
	isProtected := make(map[string]bool)
	for _, d := range p.drafts {
		maps.Copy(isProtected, d.state.GetProtectedKeys())
	}
	return isProtected
}

func (d *draft) planGarbage(isProtected map[string]bool) (err error) {
	for _, key := range d.listUndecidedKeys() {
		if !isProtected[getProtectionKey(key)] {
			d.garbageKeys = append(d.garbageKeys, key)
		} else if strings.HasPrefix(key, keys.UploadsRoot) && parseBaseSlot(key) >= d.state.Floor {
			err = cmp.Or(err, d.fencePast(parseBaseSlot(key)))
		}
	}
	for key := range d.content { // Collection takes a key from beyond the end of the log as the sign of a copy.
		if isProtected[getProtectionKey(key)] {
			err = cmp.Or(err, d.extendTo(max(parseBaseSlot(key), 1)))
		}
	}
	if err != nil || len(d.garbageKeys) == 0 {
		return err
	}
	d.report.addAction("delete %d keys that no slot refers to", len(d.garbageKeys))
	for _, key := range d.garbageKeys {
		if mayHoldObjects(key) && d.lacksWholeLog() {
			d.report.addAction("delete %s (%d bytes), since the copy has no log of this name", key, d.content[key].Size)
		}
	}
	return d.fencePast(d.state.Slot)
}
