package leader

import "drainless/internal/controller/core"

// Inspect runs read with exclusive access to the core, whose latest writes may be uncommitted.
func (l *Leader) Inspect(read func(*core.Core)) { l.update(func() { read(l.core) }) }
