package wire

import (
	"reflect"
	"regexp"
	"strings"
)

// TypeFrameHeader is no message's type. It stands for the header of a frame in counts of bytes by kind.
const TypeFrameHeader Type = 0

var (
	typeNames    = map[Type]string{TypeFrameHeader: "frame_header"}
	wordBoundary = regexp.MustCompile(`([a-z0-9])([A-Z])`)
)

func registerTypeName[M Message](messageType Type) {
	goName := strings.TrimPrefix(reflect.TypeFor[M]().String(), "*wire.")
	typeNames[messageType] = strings.ToLower(wordBoundary.ReplaceAllString(goName, "${1}_${2}"))
}

// GetName returns the name of the message's Go type in snake case, which its versions share.
func (t Type) GetName() string { return typeNames[t] }

// GetKind returns the type of a valid encoded message, or that of its content if it is a Relayed.
func GetKind(encoded []byte) Type {
	// The type, Hop, Path and OriginSite precede the route's length. Sequence and IsHandedOver follow the route.
	const routeLengthIndex, trailerBytes = 4, 5
	if Type(encoded[0]) != TypeRelayed || len(encoded) <= routeLengthIndex {
		return Type(encoded[0])
	}
	if index := routeLengthIndex + 1 + int(encoded[routeLengthIndex]) + trailerBytes; index < len(encoded) {
		return Type(encoded[index])
	}
	return TypeRelayed
}
