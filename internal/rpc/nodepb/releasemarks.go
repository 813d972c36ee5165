package nodepb

import "slices"

// FindMark returns the mark of holder, or an empty one. m may be nil.
func (m *ReleaseMarks) FindMark(holder string) *ReleaseMark {
	for _, mark := range m.GetMarks() {
		if mark.Holder == holder {
			return mark
		}
	}
	return &ReleaseMark{}
}

// WithMark returns a copy of m in which mark replaces an earlier one of its holder, or m itself if mark is not later. m may be nil.
func (m *ReleaseMarks) WithMark(mark *ReleaseMark) *ReleaseMarks {
	if mark.Sequence <= m.FindMark(mark.Holder).Sequence {
		return m
	}
	others := slices.DeleteFunc(slices.Clone(m.GetMarks()), func(other *ReleaseMark) bool { return other.Holder == mark.Holder })
	return &ReleaseMarks{Marks: append(others, mark)}
}

// CopyForNextBoot returns what a host reports of the mark after a reboot, which ends the ban on starting guests.
func (m *ReleaseMark) CopyForNextBoot() *ReleaseMark {
	return &ReleaseMark{Sequence: m.Sequence, WaveId: m.WaveId, Permit: m.Permit, Holder: m.Holder}
}
