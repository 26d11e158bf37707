package api

import "math"

// UnboundedTime, in Unix nanoseconds, ends a loss window that no clock bounds. It follows every write, so comparisons need no special case.
const UnboundedTime = math.MaxInt64
