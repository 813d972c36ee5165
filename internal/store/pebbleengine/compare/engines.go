package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"

	"drainless/internal/store/engine"
	"drainless/internal/store/pebbleengine"
	"drainless/internal/vdisk"
)

// blockStore is the data path that both engines implement.
type blockStore interface {
	Write(key engine.SegmentKey, write engine.Write) error
	Settle(key engine.SegmentKey, watermark vdisk.Version) error
	Commit() error
	Read(key engine.SegmentKey, block uint64, data []byte) error
	Close() error
}

func openStore(name, path string) (blockStore, error) {
	if name != "log" {
		return pebbleengine.Open(path, pebbleengine.Options{
			HasValueSeparation: strings.Contains(name, "separated"), IsUnversioned: strings.Contains(name, "unversioned"),
		})
	}
	directory, err := engine.OpenDirectory(path)
	if err != nil {
		return nil, err
	}
	s := &logStore{commitSignal: make(chan struct{}, 1), maintenanceSignal: make(chan struct{}, 1), done: make(chan struct{})}
	s.progress.L = &sync.Mutex{}
	if s.engine, err = engine.Open(directory, engine.Options{Random: rand.Uint64}); err != nil {
		return nil, err
	}
	s.startLoop(s.commitSignal, func() {
		_, err := s.engine.Commit()
		exitOnError(err)
		raiseSignal(s.maintenanceSignal)
	})
	s.startLoop(s.maintenanceSignal, func() {
		hasProgressed, err := s.engine.Maintain()
		if exitOnError(err); hasProgressed {
			raiseSignal(s.commitSignal)
			raiseSignal(s.maintenanceSignal)
		}
	})
	return s, nil
}

// logStore drives the log as the daemon does: one goroutine commits, one maintains.
type logStore struct {
	engine                                *engine.Engine
	commitSignal, maintenanceSignal, done chan struct{}
	progress                              sync.Cond
	loops                                 sync.WaitGroup
}

func raiseSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (s *logStore) startLoop(signal chan struct{}, step func()) {
	s.loops.Go(func() {
		for {
			select {
			case <-s.done:
				return
			case <-signal:
				step()
				s.progress.L.Lock()
				s.progress.Broadcast()
				s.progress.L.Unlock()
			}
		}
	})
}

func (s *logStore) waitWhile(isBlocked func() bool) {
	s.progress.L.Lock()
	defer s.progress.L.Unlock()
	for isBlocked() {
		raiseSignal(s.commitSignal)
		s.progress.Wait()
	}
}

func (s *logStore) Write(key engine.SegmentKey, write engine.Write) error {
	s.waitWhile(s.engine.IsCongested)
	_, err := s.engine.Write(key, write)
	return err
}

func (s *logStore) Settle(key engine.SegmentKey, watermark vdisk.Version) error {
	_, err := s.engine.Settle(key, watermark)
	return err
}

func (s *logStore) Commit() error {
	position := s.engine.GetAppliedPosition()
	s.waitWhile(func() bool { return s.engine.GetDurablePosition() < position })
	return nil
}

func (s *logStore) Read(key engine.SegmentKey, block uint64, data []byte) error {
	var blocks [1]engine.Block
	if s.engine.Read(key, block, blocks[:], data); blocks[0].State != engine.BlockData {
		return fmt.Errorf("block %d of segment %s has state %d", block, key, blocks[0].State)
	}
	return nil
}

func (s *logStore) Close() error {
	close(s.done)
	s.loops.Wait()
	return s.engine.Close()
}
