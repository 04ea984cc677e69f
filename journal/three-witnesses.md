# Three witnesses to a late call

`explain` was right on 3 of 12 misses in public programs. It heard only the passes, which see least in a library's loop.

| Family | Met in | Rule |
|---|---|---|
| A true chain got whatever state the pass was in. | LangChain's reduce, LlamaIndex, mini-swe-agent | A request that quotes the answer just awaited is a link of a chain. Where passes see the chain too, the check stops after eight links. |
| Nothing said what had held lanes back. | DSPy (stored answers), `llm` (width), `lm_eval` (no sample) | Lanes record their verdict on each request, and a fork says where it stops. That replaces a pass's vague cause. |
| A default passed for a finding. | DSPy | The report says that the cause is not known. |
| Unsafe advice | Any side effect's tool, a POST to `/query`, a sleep | A mark is suggested only for a name or path that reads, and `pure=True` only if the script computed. |

## Figures

Twelve misses were written afterwards: LangChain's refine chain, and eleven small loops with one planted obstacle each, six of
them in a library. The labels are model-labelled, by the model that made the change. The dearest finding about late calls
named the planted cause for 9, some among alternatives. Two requests with random ids were told only that the forks had lacked
something. A raw socket was no obstacle, so that loop's one late call has no label.

Each ran once, six at a time beside tests on two cores. The old code named 1 of 12, but under a heavier load, so the two
figures do not compare. Most controls with the obstacle removed also stayed in order under that load, and proved nothing.
Run again two at a time, all twelve controls overlapped their calls.

## Wrong guesses, and what is still vague

- Three reports said that one call's fork had failed. A keeper joins after the request that it precedes, so it was only late. That was mended after scoring.
- Forks draw the same random bytes, so their disagreement does not reveal a random id.
- Lanes do not tell a command's output from an earlier answer, and say nothing of an error that a library catches.
- A name is no proof that a call only reads, so each suggested mark still states its condition.
