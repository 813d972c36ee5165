//go:build testhooks

package simulation

import (
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
)

// scheduleEvent runs an action of the VMM process itself, which needs no agent.
func (g *guest) scheduleEvent(delay time.Duration, action func()) {
	g.Schedule(delay, func() {
		switch {
		case g.isKilled:
		case g.thawTime > g.Now():
			g.scheduleEvent(g.thawTime-g.Now(), action)
		default:
			action()
		}
	})
}

// callBackend runs request in the agent, if one is connected.
func (g *guest) callBackend(request func(*backend)) {
	if b := g.backend; b != nil {
		b.agent.run(func() { request(b) })
	}
}

// scheduleDeviceStart starts the device if the guest is running after delay.
func (g *guest) scheduleDeviceStart(delay time.Duration) {
	g.scheduleEvent(delay+g.drawStepDelay(), func() {
		if g.isRunning {
			g.callBackend((*backend).startDevice)
		}
	})
}

// stopWithDevice stops the vCPU and then the queues, as QEMU does.
func (g *guest) stopWithDevice() {
	g.pause()
	if b := g.backend; b != nil && b.isStarted {
		b.stopDevice()
		g.saveBases(b.device)
	} else if g.loadWord(basesAddress) == 0 {
		g.saveBases(nil)
	}
}

// addLastRequests adds the requests that a pause has to carry, and returns the time until that pause.
func (g *guest) addLastRequests() time.Duration {
	if inject := g.faults.beforePause; inject != nil && !g.faults.isSettling {
		g.faults.beforePause = nil
		inject()
	} else {
		g.addDemand(1 + g.Random.IntN(slotCount))
	}
	return g.DrawDuration(0, g.profile.storeConditions.MaxDelay)
}

// scheduleSelfPause pauses the guest after delay, unless the migration has ended by then.
func (g *guest) scheduleSelfPause(delay time.Duration) <-chan struct{} {
	paused := make(chan struct{})
	g.selfPause = paused
	g.scheduleEvent(delay, func() {
		if g.selfPause == paused {
			g.stopWithDevice()
			g.selfPauseTime = g.getWallTime()
			close(paused)
			g.host.wakeAgent()
		}
	})
	return paused
}

func (g *guest) schedulePowerOff() {
	g.isPoweringOff = true
	g.scheduleEvent(g.drawFaultDuration(), func() {
		g.exitState = apiv1.GuestState_GUEST_STATE_POWERED_OFF
		g.kill()
		g.callBackend((*backend).handleGuestExit)
	})
}

// freezeRandomGuest is a SIGSTOP of a VMM, which sometimes outlasts the agent's timeout.
func (w *world) freezeRandomGuest() bool {
	h := w.drawHost()
	if len(h.directories) == 0 {
		return false
	}
	g, duration := h.directories[len(h.directories)-1].guest, w.drawFaultDuration()
	if w.DrawChance(0.1) {
		duration = handoff.VMMTimeout + drawChoice(w.Scheduler, duration, w.DrawDuration(0, 10*w.profile.maxStepDelay))
	}
	w.recordEvent("the guest on %s freezes for %s", h.name, duration)
	g.thawTime = max(g.thawTime, w.Now()+duration)
	return true
}
