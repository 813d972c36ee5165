package segments

import (
	"drainless/internal/controller/core/writes"
	"drainless/internal/controller/record"
)

func (s *Store) edit() *record.Store { return writes.Edit(s.writes, s.Store) }

func (d *Disk) edit() *record.Disk { return writes.Edit(d.writes, d.Disk) }

func (g *group) edit() *record.Segment { return g.disk.edit().Segments[g.index] }
