package history

import (
	"math/rand/v2"
	"time"
)

// DrawExtendedOperation returns the Kind and the Extension of one operation of the mix that exercises conditions and
// expiry. expected is the key's probable value. A TTL is a whole number of milliseconds up to maxTTL.
func DrawExtendedOperation(random *rand.Rand, expected ValueID, maxTTL time.Duration) (Kind, *Extension) {
	// The cube makes many keys expire while other requests are in flight.
	share := random.Float64()
	ttl := time.Duration(share*share*share*float64(maxTTL)).Truncate(time.Millisecond) + time.Millisecond
	switch random.IntN(12) {
	case 0, 1, 2:
		return Get, nil
	case 3:
		return GetTTL, &Extension{}
	case 4:
		return Expire, &Extension{Arguments: Arguments{TTL: ttl}}
	case 5:
		return Expire, &Extension{}
	case 6:
		return Delete, &Extension{Arguments: Arguments{Condition: IfEqual, Expected: expected}}
	}
	arguments := Arguments{Condition: [...]Condition{Always, IfAbsent, IfPresent, IfEqual}[random.IntN(4)], ReturnsPrevious: random.IntN(3) == 0}
	if arguments.Condition == IfEqual {
		arguments.Expected = expected
	}
	if random.IntN(2) == 0 {
		arguments.TTL = ttl
	} else {
		arguments.KeepsTTL = random.IntN(2) == 0
	}
	return Put, &Extension{Arguments: arguments}
}
