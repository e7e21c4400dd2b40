# SEC-12: a label or a comment became a secret

**Found by** the operations tester, a model. With the line `KEY name=rotation-2027` in `playback-key`, a token signed with `name=rotation-2027` opened a private channel. The line `#retired-shop-token` in `api-token` was a token with every scope.

**Cause.** `playback-key` was split at spaces, not at lines, and neither file had comments.

**Fix.** Both files share one splitter, which skips lines that start with `#`. A line of `playback-key` with a second word or a label is refused by its number.

**Cost.** A secret that starts with `#` stops working, and a file with two keys on one line is refused. The changelog has the upgrade step.

**Test.** `TestLabelsAndCommentsAreNoSecrets`.
