# A changed secret variable parks once

Replay compares a secret variable by its name, so that a key can be replaced before a resume. `OBJECT_KEY` and `PAGE_TOKEN` hold data,
and got the old value's answers. Nothing in a request tells a key from data.

Only the last option was built. The others were ruled out by the cases in the tests.

| Option | Result |
|---|---|
| Compare every value | A replaced key parks for good. |
| Trust values that look random | Page tokens and idempotency keys look random, and passwords do not. |
| Ask at every change | Each replaced `OPENAI_API_KEY` would park any run with a command, which inherits it. |
| Ask, unless the user has said that it is a credential | Chosen. |

The user says so by storing it as a team's key, or by a name whose ending can mean nothing else, such as `_API_KEY` or `_PASSWORD`.
A provider says so by a reserved prefix. These are still lists, but what they miss now costs one settlement, and no longer a wrong answer.
Data in a variable that is named as a password is taken at its word, like a wrong mark.

No rule can replace the endings. A key and a tenant's token are used alike, so only the user can tell them apart, and a local run has no other way to hear that.
