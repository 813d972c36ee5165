// Package testhook lets tests observe and corrupt production code. Without the
// build tag "testhooks" every function is empty and is inlined away, so a
// release binary contains none of it.
package testhook

// Mutation names a deliberate defect that a checker or the simulation must detect.
type Mutation string

// MutationVariable is the environment variable that selects the mutation of a
// process built with the tag.
const MutationVariable = "DRAINLESS_MUTATION"

// The mutations.
const (
	DropFence             Mutation = "drop-fence"
	DropVersions          Mutation = "drop-versions"
	SkipReplay            Mutation = "skip-replay"
	CompleteTwice         Mutation = "complete-twice"
	ResumeBoth            Mutation = "resume-both"
	ResumeAfterStep       Mutation = "resume-after-step"
	ResumeAfterFence      Mutation = "resume-after-fence"
	DropOverlapOrder      Mutation = "drop-overlap-order"
	DropSeal              Mutation = "drop-seal"
	DropSealInheritance   Mutation = "drop-seal-inheritance"
	DropRecoveryRewrite   Mutation = "drop-recovery-rewrite"
	DropPreviousData      Mutation = "drop-previous-data"
	VoteBeforeRebuild     Mutation = "vote-before-rebuild"
	DropConfigurationRule Mutation = "drop-configuration-version"
)
