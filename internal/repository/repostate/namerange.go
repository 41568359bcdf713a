package repostate

// afterAllNames sorts after every ref name, because those start with "refs/".
const afterAllNames = "\xff"

// NameRange is the ref names from First up to, but excluding, End.
type NameRange struct{ First, End string }

// NewPrefixRange returns the range of the names that start with prefix.
func NewPrefixRange(prefix string) NameRange {
	end := []byte(prefix)
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) == 0 {
		return NameRange{First: prefix, End: afterAllNames}
	}
	end[len(end)-1]++
	return NameRange{First: prefix, End: string(end)}
}

// StartAt returns the part of r that is not before name.
func (r NameRange) StartAt(name string) NameRange { return NameRange{max(r.First, name), r.End} }

// StartAfter returns the part of r that is after name.
func (r NameRange) StartAfter(name string) NameRange { return r.StartAt(name + "\x00") }

func (r NameRange) isEmpty() bool { return r.First >= r.End }
