# A confirmation of current records kept `--auto-restart` VMs down

**Found by** a tester (a model) of plain use. After a power cut one witness stayed down, the operator confirmed, and the witness returned.

**Cause.** A confirmation may give up a stop, so it forbids automatic starts. Nothing undid that when the absent witness showed that no write was lost.

**Fix.** If only absent witnesses closed the records, the new generation lists them. Once each has reported a position in the confirmed records, the next term permits the starts that this confirmation forbade, except for VMs whose stop it dropped. While a witness stays away the VM must wait, and the prompt and the runbook name `vm start-lost`.

**Cost.** One more change of term. Three record fields, whose loss only keeps a VM down.

**Test.** `TestConfirmedRecordsPermitStartsOnlyOnceTheAbsentWitnessAgrees`, `TestStartPermitUndoesOnlyTheLatestConfirmation`.
