package pages

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

// loadOrder counts the chunks of all connections, so that a kindMarker can wait for the earlier ones.
type loadOrder struct {
	mutex                  sync.Mutex
	openCount, loadedCount uint32
	isSealed               bool
	// changed is closed after the next chunk. It is nil while no marker waits.
	changed chan struct{}
}

func (o *loadOrder) beginChunk() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isSealed {
		return errors.New("a chunk of pages follows the last chunk")
	}
	o.openCount++
	return nil
}

func (o *loadOrder) endChunk(isLoaded bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.openCount--; isLoaded {
		o.loadedCount++
	}
	if o.changed != nil {
		close(o.changed)
		o.changed = nil
	}
}

// waitForChunks returns once chunkCount chunks have been loaded.
func (o *loadOrder) waitForChunks(chunkCount uint32, timeout time.Duration) error {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		o.mutex.Lock()
		if o.changed == nil {
			o.changed = make(chan struct{})
		}
		loadedCount, changed := o.loadedCount, o.changed
		o.mutex.Unlock()
		if loadedCount >= chunkCount {
			return nil
		}
		select {
		case <-changed:
		case <-timer.C:
			return fmt.Errorf("%d chunks of pages were loaded after %s, expected %d", loadedCount, timeout, chunkCount)
		}
	}
}

// Seal refuses all later chunks. It fails, and has no effect, while one is being loaded.
func (l *Loader) Seal() error {
	o := &l.order
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.openCount > 0 {
		return fmt.Errorf("the last memory chunk has overtaken %d chunks of pages", o.openCount)
	}
	o.isSealed = true
	return nil
}
