# One request left a record that made every leader lose its term

**Found by** a tester (a model) of the guards. `HandoffOptions` with an unknown field of 900 KiB were stored twice in one write.

**Cause.** Unknown fields were stored without a bound.

**Fix.** The API refuses them, and they are dropped from the options of records that an earlier release has stored.

**Test.** `TestUnknownFieldIsRefused` and `TestStoredOptionsLoseTheirUnknownFields`.
