package model

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// ByteSize is a number of bytes, written as text with a unit, as in 64MiB.
type ByteSize int64

// String returns the exact size in the largest binary unit that divides it.
func (s ByteSize) String() string {
	units := []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for s != 0 && s%1024 == 0 && len(units) > 1 {
		s, units = s/1024, units[1:]
	}
	return strconv.FormatInt(int64(s), 10) + units[0]
}

// MarshalText returns the form of String.
func (s ByteSize) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText parses a size such as 4096, 100MB or 1.5GiB. A comma is refused as ambiguous.
func (s *ByteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if err != nil || size > math.MaxInt64 || strings.Contains(string(text), ",") {
		return fmt.Errorf("expected a size such as 100MB or 64MiB, found %q", text)
	}
	*s = ByteSize(size)
	return nil
}

// MinSettingSize refuses a size that lacks its unit, such as 96 for 96MiB.
const MinSettingSize ByteSize = 16 << 10

// CacheSize is the setting cache_size, in bytes. 0 is "auto": a share of the node's memory.
type CacheSize int64

// String returns "auto" or the form of ByteSize.
func (s CacheSize) String() string {
	if s == 0 {
		return "auto"
	}
	return ByteSize(s).String()
}

// MarshalText returns the form of String.
func (s CacheSize) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (s *CacheSize) UnmarshalText(text []byte) error {
	var size ByteSize
	if string(text) != "auto" {
		if err := size.UnmarshalText(text); err != nil {
			return fmt.Errorf("%w; the default is auto", err)
		} else if size < MinSettingSize {
			return fmt.Errorf("expected at least %s, found %s", MinSettingSize, size)
		}
	}
	*s = CacheSize(size)
	return nil
}
