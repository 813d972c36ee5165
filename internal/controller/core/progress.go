package core

import apiv1 "drainless/api/v1"

// ListOpenDrains returns the drains that have not ended.
func (c *Core) ListOpenDrains() []*apiv1.Drain {
	var drains []*apiv1.Drain
	for _, w := range c.waves.Values() {
		if w.EndUnixNs == 0 {
			drains = append(drains, c.buildDrainView(w))
		}
	}
	return drains
}
