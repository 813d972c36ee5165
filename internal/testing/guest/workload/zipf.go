package workload

import "math"

// zipf samples ranks with probability proportional to rank^-skew, by Hörmann
// and Derflinger's rejection-inversion. It takes constant memory and, unlike
// math/rand.Zipf, any skew above zero.
type zipf struct {
	skew      float64
	rankCount float64
	// The area under x^-skew is sampled uniformly between these two values.
	minArea, maxArea float64
}

func newZipf(rankCount uint64, skew float64) zipf {
	z := zipf{skew: skew, rankCount: float64(rankCount)}
	z.minArea = z.integrate(1.5) - 1
	z.maxArea = z.integrate(z.rankCount + 0.5)
	return z
}

// drawRank returns a rank from 0, the most frequent one.
func (z *zipf) drawRank(random *Random) uint64 {
	for {
		area := z.minArea + random.DrawFraction()*(z.maxArea-z.minArea)
		rank := min(max(math.Round(z.invertIntegral(area)), 1), z.rankCount)
		if rank == 1 || area >= z.integrate(rank+0.5)-math.Pow(rank, -z.skew) {
			return uint64(rank) - 1
		}
	}
}

// integrate returns the integral of t^-skew from 1 to x.
func (z *zipf) integrate(x float64) float64 {
	if z.skew == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.skew)*math.Log(x)) / (1 - z.skew)
}

func (z *zipf) invertIntegral(area float64) float64 {
	if z.skew == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(max(area*(1-z.skew), -1)) / (1 - z.skew))
}
