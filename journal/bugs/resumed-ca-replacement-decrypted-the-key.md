# A resumed replacement of the CA wrote its key in plain text

**Found by** an independent tester (a model). `replace-ca` was interrupted, `ca.pem` was encrypted, and the repeated command left `ca.pem` in plain text.

**Cause.** The command renamed `next-ca.pem`, which had the encryption of the first run.

**Fix.** Each run first writes that file with the present encryption of `ca.pem`, and later renames it. A crash between the two steps leaves both files readable.

**Test.** `OrganizationDirectoryTest`.
