// Package refspec parses git's refspecs, and maps ref names through them.
package refspec

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/veltrane/packlog/internal/git/refname"
)

// Head is the only Source that is not under refs/.
const Head = "HEAD"

// Refspec maps the refs of one repository to those of another. Both names are full, and both have one "*" or none.
type Refspec struct {
	// Source is empty for the deletion of Destination.
	Source      string
	Destination string
	// IsForced allows an update that is not a fast-forward.
	IsForced bool
}

// Parse accepts [+]SOURCE[:DESTINATION] and :DESTINATION. It completes short names with refname.Qualify.
func Parse(text string) (Refspec, error) {
	names, isForced := strings.CutPrefix(strings.TrimSpace(text), "+")
	source, destination, _ := strings.Cut(names, ":")
	spec := Refspec{Source: source, Destination: refname.Qualify(cmp.Or(destination, source)), IsForced: isForced}
	if source != Head {
		spec.Source = refname.Qualify(source)
	}
	var err error
	switch wildcardCount := strings.Count(spec.Source, "*"); {
	case cmp.Or(destination, source) == Head:
		err = errors.New("HEAD is not a destination: expected the name of a ref after the colon")
	case wildcardCount > 1 || wildcardCount != strings.Count(spec.Destination, "*"):
		err = errors.New(`expected one "*" on each side, or none`)
	case source != "" && source != Head:
		err = refname.ValidatePattern(spec.Source)
	}
	if err = cmp.Or(err, refname.ValidatePattern(spec.Destination)); err != nil {
		return Refspec{}, fmt.Errorf("invalid refspec %.200q: %w", text, err)
	}
	return spec, nil
}

// IsPattern reports whether the names have a "*".
func (r Refspec) IsPattern() bool { return strings.Contains(r.Source, "*") }

// Reverse returns the refspec that maps Destination to Source.
func (r Refspec) Reverse() Refspec {
	r.Source, r.Destination = r.Destination, r.Source
	return r
}

// MapName returns the destination of name, if that matches Source.
func (r Refspec) MapName(name string) (destination string, isMatch bool) {
	prefix, suffix, isPattern := strings.Cut(r.Source, "*")
	if !isPattern {
		return r.Destination, name == r.Source
	}
	middle, hasPrefix := strings.CutPrefix(name, prefix)
	middle, hasSuffix := strings.CutSuffix(middle, suffix)
	if !hasPrefix || !hasSuffix {
		return "", false
	}
	return strings.Replace(r.Destination, "*", middle, 1), true
}
