package blk

import "sync/atomic"

const (
	// DefaultBudgetBytes lets six VMs each keep 1,024 requests of 128 KiB in flight.
	DefaultBudgetBytes = 1 << 30
	// GuaranteedBytes is the payload that a device may have in storage beside its Account,
	// so no stalled neighbour can stop it.
	GuaranteedBytes = 4 << 20
	// freeShareDivisor limits an Account to that fraction of the free part of its Budget.
	freeShareDivisor = 2
)

// Budget bounds the payload that the devices of one host have in storage. The limit of each
// Account falls as the Budget fills, so busy accounts converge to equal shares, and stalled
// ones leave a part free. A refused device needs no wake-up: it has requests in storage,
// and asks again when one finishes.
type Budget struct{ freeBytes atomic.Int64 }

// NewBudget returns an unused Budget.
func NewBudget(sizeBytes int64) *Budget {
	b := &Budget{}
	b.freeBytes.Store(sizeBytes)
	return b
}

// Account is the part of a Budget that the devices of one VM share. A nil Account has no limit.
type Account struct {
	budget    *Budget
	usedBytes atomic.Int64
}

// NewAccount returns an unused Account. A device returns its part when it stops.
func (b *Budget) NewAccount() *Account { return &Account{budget: b} }

func (a *Account) isExhausted() bool {
	return a != nil && a.usedBytes.Load() >= a.budget.freeBytes.Load()/freeShareDivisor
}

// hasBudgetFor reports whether the run may have totalBytes in storage.
func (r *run) hasBudgetFor(totalBytes uint64) bool {
	config := &r.device.config
	return totalBytes <= config.MaxDispatchedBytes && (totalBytes <= GuaranteedBytes || !config.Account.isExhausted())
}

// updateAccount follows each change of dispatchedBytes, and the closing of the gate.
func (r *run) updateAccount() {
	var accountedBytes int64
	if r.isOpen() {
		accountedBytes = max(int64(r.dispatchedBytes)-GuaranteedBytes, 0)
	}
	if account := r.device.config.Account; account != nil && accountedBytes != r.accountedBytes {
		account.usedBytes.Add(accountedBytes - r.accountedBytes)
		account.budget.freeBytes.Add(r.accountedBytes - accountedBytes)
		r.accountedBytes = accountedBytes
	}
}
