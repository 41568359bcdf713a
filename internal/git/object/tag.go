package object

// Tag is a parsed annotated tag. Its byte slices point into the parsed content.
type Tag struct {
	Target     ID
	TargetType Type
	Name       []byte
	// Tagger is an encoded signature (see ParseSignature). Early versions of
	// git wrote none.
	Tagger  []byte
	Message []byte
}

// ParseTag parses an annotated tag.
func ParseTag(format Format, content []byte) (Tag, error) {
	var tag Tag
	var found bool
	if tag.Target, content, found = cutIDHeader(format, content, "object "); !found {
		return Tag{}, newInvalidError("tag has no valid object header")
	}
	typeName, content, _ := cutHeader(content, "type ")
	var err error
	if tag.TargetType, err = ParseType(string(typeName)); err != nil {
		return Tag{}, newInvalidError("tag has no valid type header: %v", err)
	}
	if tag.Name, content, found = cutHeader(content, "tag "); !found {
		return Tag{}, newInvalidError("tag has no valid tag header")
	}
	tag.Tagger, content, _ = cutHeader(content, "tagger ")
	_, tag.Message = splitMessage(content)
	return tag, nil
}

// EncodeTag returns the content of tag.
func EncodeTag(tag Tag) []byte {
	content := appendIDHeader(nil, "object ", tag.Target)
	content = appendHeader(content, "type ", []byte(tag.TargetType.String()))
	content = appendHeader(content, "tag ", tag.Name)
	if tag.Tagger != nil {
		content = appendHeader(content, "tagger ", tag.Tagger)
	}
	return append(append(content, '\n'), tag.Message...)
}
