package core

import (
	"strings"

	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/record"
)

// This file converts the records of earlier releases as they are loaded. Each leader
// derives the same result, so a conversion is written only with the record's next change.

// upgradeVM fills in StopFailure, for which release 1396873 has only the text of Reason.
func upgradeVM(v *record.Vm) {
	if strings.HasPrefix(v.Reason, stopFailurePrefix) {
		v.StopFailure = v.Reason
	}
}

// alignArrival completes an arrival that only one of the two records has, as
// earlier releases could write each without the other.
func alignArrival(v *record.Vm, a *record.Attempt) {
	if a.HasArrived && v.Owner.GetGrantNumber() < a.Migration.GrantNumber {
		v.Owner, v.IsActive, v.IsLost, v.Reason = ownership.GetDestinationHolder(a), true, false, ""
	}
	a.HasArrived = a.HasArrived || v.Owner.GetAttemptId() == a.Migration.Id
}
