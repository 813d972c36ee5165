package replica

import (
	"errors"
	"fmt"
)

// ErrStaleTerm ends a Session whose leader has been replaced.
var ErrStaleTerm = errors.New("refusing the command of a replaced leader")

// enforceTerm returns an error if a leader of a higher term has sent a command.
// A controller of the previous release sends the term 0.
func (w *witness) enforceTerm(term uint64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if term != 0 && term < w.term {
		return fmt.Errorf("%w: it is from term %d, and the node has had one from term %d", ErrStaleTerm, term, w.term)
	}
	if term > w.term {
		w.term = term
		_ = w.saveMetadata() // A later tick repeats it.
		w.node.config.RequestCommit()
	}
	return nil
}

func (w *witness) getTerm() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.term
}
