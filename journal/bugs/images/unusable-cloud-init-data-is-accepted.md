# `vm create` accepted cloud-init files that cloud-init ignores

**Found by** a model tester of user reports. UTF-16, a line before `#cloud-config`, tabs and no-break spaces all passed.

**Cause.** Only the size was checked.

**Fix.** UTF-16 is decoded. A misplaced header and invalid YAML are refused with the line. Other formats pass unchanged, since the guest may not run cloud-init.

**Cost.** None.

**Test.** `TestFileThatCloudInitWouldIgnoreIsRefused`.
