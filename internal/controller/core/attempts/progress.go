package attempts

import apiv1 "drainless/api/v1"

// maxAdvancingRoundNumber is above the rounds that any guest needs to converge. An attempt that
// only waits for its destination or its barrier sends a round at least every two seconds, and soon exceeds it.
const maxAdvancingRoundNumber = 64

// IsAdvancing reports whether progress, which may be nil, shows a pre-copy that is approaching its pause.
// Such an attempt does not time out, however large its guest or low its bandwidth.
func IsAdvancing(progress *apiv1.PrecopyProgress) bool {
	return progress.GetBytesPerSecond() > 0 && progress.RoundNumber <= maxAdvancingRoundNumber
}
