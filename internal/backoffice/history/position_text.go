package history

import (
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

// After a fork, one position names different payments on its branches. So above the height that the branches share,
// the text of a position ends with the start of an incarnation's ID. See
// journal/bugs/payments/resent-accept-settles-other-hold-after-fork.md.

// incarnationTagBytes leave a hold reference within the 35 characters of ISO 20022.
const incarnationTagBytes = 4

var positionPattern = regexp.MustCompile(`^\d+-\d+(\.[0-9a-f]{8})?$`)

// listIncarnationTags returns the endings with which a position at height names a block of incarnation, oldest first.
func listIncarnationTags(height uint64, incarnation chain.Incarnation) (tags []string) {
	for _, record := range slices.Backward(incarnation.Restarts) {
		id := record.GetID()
		tags = slices.Insert(tags, 0, "."+hex.EncodeToString(id[:incarnationTagBytes]))
		if height > record.CommonHeight {
			return tags
		}
	}
	return slices.Insert(tags, 0, "")
}

// FormatPosition returns the text that names position in incarnation and on no other branch, as in ClrSysRef, or "" for
// the zero position. A later fork above position does not change it.
func FormatPosition(position chain.Position, incarnation chain.Incarnation) string {
	if position.Height == 0 {
		return ""
	}
	text := strconv.FormatUint(position.Height, 10) + "-" + strconv.Itoa(position.Index)
	if len(incarnation.Restarts) == 0 {
		return text
	}
	return text + listIncarnationTags(position.Height, incarnation)[0]
}

// ParsePosition returns HEIGHT-INDEX, or "" unless text has the form of FormatPosition. mayBeOrphaned means that text
// may have been written on another branch than that of incarnation.
func ParsePosition(text string, incarnation chain.Incarnation) (position string, mayBeOrphaned bool) {
	match := positionPattern.FindStringSubmatch(text)
	if match == nil {
		return "", false
	}
	heightText, _, _ := strings.Cut(text, "-")
	height, _ := strconv.ParseUint(heightText, 10, 64) // An overflow gives the largest value.
	return strings.TrimSuffix(text, match[1]), !slices.Contains(listIncarnationTags(height, incarnation), match[1])
}
