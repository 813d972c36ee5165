# A drain and a wave both exited with 0 after a loss

**Found by** the model tester of waves. The drain had moved the VM to a queued host of the wave.

**Cause.** A loss went to one drain at most, and the host's wave hid it. The wave counted it as untouched, which its exit code ignored.

**Fix.** Every open drain that has the host, the attempt or the last move gets the loss. An untouched loss is a problem, and still halts nothing.

**Test.** `TestLossOnAQueuedHostFailsItsWaveAndTheDrainThatMovedTheVM`.
