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
}

// GetKey returns the key of l, whose value is empty.
func (l Link) GetKey() string {
	return fmt.Sprintf("%s%s~%s~%x", LinksRoot, l.Owner, l.Holder, l.AddedAt)
}

// ParseLinkKey is the inverse of Link.GetKey.
func ParseLinkKey(key string) (Link, bool) {
	fields := strings.Split(strings.TrimPrefix(key, LinksRoot), "~")
	if len(fields) != 3 {
		return Link{}, false
	}
	owner, _ := reponame.Parse(fields[0])
	holder, _ := reponame.Parse(fields[1])
	addedAt, _ := parseNumber(fields[2])
	link := Link{Owner: owner, Holder: holder, AddedAt: addedAt}
	return link, owner != "" && holder != "" && key == link.GetKey()
}
