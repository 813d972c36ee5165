# A console took a read error for the end of its input

**Found by** a tester (a model) of the clients. `vm console --interactive` exited with 0 after part of its input.

**Cause.** Every error of standard input counted as its end.

**Fix.** Any other than the end fails the command.

**Test.** `TestConsoleFailsIfItsInputCannotBeRead`.
