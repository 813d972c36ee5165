# JSON output passed a guest's C1 controls to the terminal

**Found by** a tester (a model) of the guards. `vm console --output json` printed U+009B unescaped.

**Cause.** JSON escapes only the characters below U+0020.

**Fix.** Every JSON output also escapes U+007F to U+009F.

**Test.** `TestJSONHasNoControlCharacter`.
