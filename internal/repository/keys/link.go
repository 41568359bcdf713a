package keys

import (
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/repository/reponame"
)

// LinksRoot is the prefix of the keys of Links.
const LinksRoot = "links/"

// Link records that Holder inherited objects of Owner, where no chain of pins shows that.
type Link struct {
	Owner, Holder reponame.Name
	// AddedAt identifies the source in the state of Holder.
	AddedAt uint64
	// IsUnchecked marks a link without AddedAt, which protects no key. Owner deletes nothing unless a check shows that
	// Holder has all its pins or links. If Holder is Owner, a repair has yet to search the bucket for the holders.
	IsUnchecked bool
	// MissingSlot is nonzero only in an unchecked link of a name to itself. It is the last slot that recover has reported
	// as missing from the end of that log, and ReportedAt is the time of that report in Unix milliseconds.
	MissingSlot, ReportedAt uint64
}

// uncheckedField replaces AddedAt in a key. Release 0.4.0 ignores such a key.
const uncheckedField = "unchecked"

// NewUncheckedLink returns a Link with IsUnchecked set.
func NewUncheckedLink(owner, holder reponame.Name) Link {
	return Link{Owner: owner, Holder: holder, IsUnchecked: true}
}

// GetKey returns the key of l, whose value is empty.
func (l Link) GetKey() string {
	if l.MissingSlot > 0 {
		return fmt.Sprintf("%s%s~%s~%s-%x-%x", LinksRoot, l.Owner, l.Holder, uncheckedField, l.MissingSlot, l.ReportedAt)
	} else if l.IsUnchecked {
		return fmt.Sprintf("%s%s~%s~%s", LinksRoot, l.Owner, l.Holder, uncheckedField)
	}
	return fmt.Sprintf("%s%s~%s~%x", LinksRoot, l.Owner, l.Holder, l.AddedAt)
}

// ParseLinkKey is ParseAnyLinkKey, but returns false for an unchecked link.
func ParseLinkKey(key string) (Link, bool) {
	link, ok := ParseAnyLinkKey(key)
	return link, ok && !link.IsUnchecked
}

// ParseAnyLinkKey is the inverse of Link.GetKey.
func ParseAnyLinkKey(key string) (Link, bool) {
	fields := strings.Split(strings.TrimPrefix(key, LinksRoot), "~")
	if len(fields) != 3 {
		return Link{}, false
	}
	owner, _ := reponame.Parse(fields[0])
	holder, _ := reponame.Parse(fields[1])
	addedAt, _ := parseNumber(fields[2])
	link := Link{Owner: owner, Holder: holder, AddedAt: addedAt}
	if parts := strings.Split(fields[2], "-"); parts[0] == uncheckedField {
		if link = NewUncheckedLink(owner, holder); len(parts) == 3 && owner == holder {
			link.MissingSlot, _ = parseNumber(parts[1])
			link.ReportedAt, _ = parseNumber(parts[2])
		}
	}
	return link, owner != "" && holder != "" && key == link.GetKey()
}
