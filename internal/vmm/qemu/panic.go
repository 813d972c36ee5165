package qemu

import (
	"errors"
	"os"
	"path/filepath"
)

// A panicked guest keeps running, so that it can write a dump or reboot itself. Only
// events then tell of the panic and of the reset that ends it. They come from a second
// monitor on two FIFOs, which QEMU keeps open and filled while no agent runs.
const (
	// eventsFilePrefix is followed by ".in" and ".out".
	eventsFilePrefix = "qemu.events"
	// panickedFileName exists from a panic until the next reset.
	panickedFileName = "qemu.panicked"
)

// createEventFIFOs precedes QEMU's start. The returned file holds the command that
// enables events, so it must stay open until QEMU has started.
func createEventFIFOs(directory string) (*os.File, error) {
	output, err := openFIFO(filepath.Join(directory, eventsFilePrefix+".out"))
	if err != nil {
		return nil, err
	}
	defer output.Close()
	input, err := openFIFO(filepath.Join(directory, eventsFilePrefix+".in"))
	if err != nil {
		return nil, err
	}
	_, err = input.WriteString(`{"execute": "qmp_capabilities"}`)
	if err = errors.Join(err, shrinkFIFO(input.Name())); err != nil {
		return nil, errors.Join(err, input.Close())
	}
	return input, nil
}

// watchPanics reads the second monitor until Close.
func (i *instance) watchPanics() (err error) {
	if !i.machine.HasPanicDevice {
		return nil
	}
	_, err = os.Stat(filepath.Join(i.directory, panickedFileName))
	i.isPanicked.Store(err == nil)
	if i.events, err = openFIFO(filepath.Join(i.directory, eventsFilePrefix+".out")); err != nil {
		return err
	}
	go func() {
		// The only error is that of Close.
		_ = decodeMessages(i.events, func(message qmpMessage) {
			switch message.Event {
			case "GUEST_PANICKED", "GUEST_CRASHLOADED":
				i.setPanicked(true)
			case "RESET":
				i.setPanicked(false)
			case "SHUTDOWN":
				// A migration that completes without an agent replaces that run state.
				i.handleStateEvent(message.Event, message.Data)
			}
		})
	}()
	return nil
}

// setPanicked ignores a failure of the file, which matters only to the next agent's report.
func (i *instance) setPanicked(isPanicked bool) {
	if i.isPanicked.Swap(isPanicked) == isPanicked {
		return
	}
	if path := filepath.Join(i.directory, panickedFileName); isPanicked {
		_ = os.WriteFile(path, nil, 0o600)
	} else {
		_ = os.Remove(path)
	}
	i.requestStateCheck()
}
