package wire

import "drainless/internal/rpc/vdisk"

// maxCutCount bounds a list of cuts, which may include deleted and abandoned ones.
const maxCutCount = 1024

// FlagHasCuts marks a vote of a replica that lists cuts. Its replies to KindFence and KindCollect have
// them in Body.State. The flag shares the bit of FlagCatchUp, which no reply has.
const FlagHasCuts = FlagCatchUp

func codeCuts(c *Coder, cuts *[]vdisk.Cut) {
	CodeList(c, cuts, maxCutCount, func(cut *vdisk.Cut, c *Coder) {
		CodeUint64(c, &cut.Snapshot)
		CodeVersion(c, &cut.Version)
	})
}

// hasCutFields reports whether the body needs sectionBodyCuts, which a node without the feature of snapshots refuses.
func (b *Body) hasCutFields() bool { return len(b.State.Cuts) > 0 || b.Floor != vdisk.Version{} }

func (b *Body) serializeCutFields(c *Coder) {
	codeCuts(c, &b.State.Cuts)
	CodeVersion(c, &b.Floor)
}
