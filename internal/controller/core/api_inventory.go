package core

import apiv1 "drainless/api/v1"

// ConfirmHostDown implements the operator API.
func (c *Core) ConfirmHostDown(request *apiv1.ConfirmHostDownRequest) (query Query[*apiv1.Host], err error) {
	h, err := c.findHost(request.Name)
	if err != nil {
		return query, err
	}
	_, err = c.applyOnce(request.RequestId, func() (uint64, error) {
		if h.isConnected() {
			return 0, newStateError("host %s is connected, so it is not down", h.Name)
		}
		c.config.Logger.Warn("an operator has confirmed a host down", "host", h.Name, "boot_id", formatID(h.BootId))
		updateFlag(&h.IsConfirmedDown, true, &c.counts.confirmedDownHosts)
		c.save(h.Host)
		c.queueHostAndVMs(h)
		// Any cordoned host may have been waiting for an acknowledgement from h.
		c.queueCordonedHosts()
		return 0, nil
	})
	if err != nil {
		return query, err
	}
	return newImmediateQuery(func() *apiv1.Host { return c.buildHostView(h) })
}
