// Package experiment holds the switches of a measurement, which the next commit removes.
package experiment

import (
	"os"
	"slices"
	"strconv"
	"strings"
)

var names = strings.Split(os.Getenv("SALVOR_VARIANT"), "+")

func has(name string) bool { return slices.Contains(names, name) }

func getNumber(prefix string) int {
	for _, name := range names {
		if number, err := strconv.Atoi(strings.TrimPrefix(name, prefix)); err == nil {
			return number
		}
	}
	return 0
}

// Switches.
var (
	IsOneWay, PublishesEarly, UsesAIO, IsUnchained, AcksQuickly = has("oneway"), has("publish"), has("aio"), has("nochain"), has("quickack")
	// FixedMicroseconds and AdaptivePercent select the batch interval. Without them there is none.
	FixedMicroseconds, AdaptivePercent = getNumber("fix"), getNumber("ad")
	// GapPercent of a commit's duration follows it as a pause.
	GapPercent = getNumber("gap")
	// LinkMicroseconds precedes the handling of each peer message.
	LinkMicroseconds = getNumber("link")
)
