# LOSS-14: two event IDs became one

**Found by** the API tester, a model. Two Latin-1 IDs got 201, and one event was saved.

**Cause.** The JSON decoder replaces invalid bytes and unpaired surrogates with U+FFFD before the ID is checked.

**Fix.** A request body that is not UTF-8 gets 400, and so does an event `id` with U+FFFD.

**Cost.** An `id` cannot contain that character.

**Tests.** `TestBodyMustBeUTF8`, `TestEventIDWithAnUnpairedSurrogateIsInvalid`.
