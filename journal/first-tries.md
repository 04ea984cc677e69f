# What a reader gets of a first try, and a race in a list of items

## `--wait` after a settlement

`logs` left out what a cut stream had first printed. But `settle --wait > result` wrote both tries and exited with 0, and so did a
`submit --wait` that was suspended through the park. Which bytes count is known only once replay has passed them.

| Option | Result |
|---|---|
| Cut the saved output at the settlement, as 0.3.0 did | A reader's offsets then mean other bytes. |
| Fail any reader that has shown superseded bytes | The usual `settle --wait` would always fail. |
| **Hold a settled run's output until it stops, if it goes to a file or pipe** | The result is right. A terminal and `logs -f` stay live. A reader that missed the settlement fails, and says why. |

A step that is made again with no settlement, as an idempotent tool is, still shows a live reader both tries, with a line on standard error.

## Standard error

Replay drops writes to standard error by their count, so the runner did not know where a first try lay. The trail now has each write's size
and CRC-32. The runner looks for them as one unbroken range. Matching them one by one could take a lone line break from another thread's line.

## `dictionary changed size during iteration`

A request from a thread pool raised this once, and 110 stress runs did not repeat it. Tracing the runtime's lines on that path gave one
suspect, `list(responses.items())`. That looks atomic, but it allocates a tuple for each item, so Python 3.11 can run the collector in the
middle, and with it another thread. A collector's callback that adds an item gives the same error every time. The first failure left no
frames of ours, so this is the likely cause, and not a proven one. Every such place now copies the dict first, and a test forbids the form.
