# Attempts at the early calls' open bugs

Each was built on a copy of the code, and tried on its expected failure. Speedups are single runs of
`benchmarks/speedup.py --no-twins --work 0 --scale 0.1` on busy cores.

| Bug | Attempt | Result |
|---|---|---|
| A model call predates a file that its server reads | Every file that the script has changed begins a new era at a model on this machine. | The test passed. But a loop that appends each answer to a file fell from 4.67x to 0.92x, with 28% extra model time, which breaks the promise of 5%. It also cannot cover a server elsewhere, or C code's connection. Dropped. |
| A lookup is sent up to three times | No early copies. | Failed: the test's lookup still went twice. `code_repair` fell from 2.03x to 1.09x. |
| The first lookups go as a burst | Every side-effect tool counts as a wait until it has returned once. | Failed: six lookups that should be 0.5 s apart still went within 0.02 s, and 20 were sent for 6. `ticket_triage` fell from 6.23x to 3.35x. |
| An unused guess stays stored | No call whose answer is stored starts early. | [Kept](bugs/unused_guess_stays_stored.md), though it ends all overlap for the Responses API at its defaults. |
| A lookup predates an extension's `poll` or `read` | Treat those names as `recv` is. | [Kept](bugs/c_read_that_does_not_block.md). |
| A tool's `DeprecationWarning` is hidden | `warnings.warn` does not count the runtime's frames. | [Kept](bugs/stand_ins_show.md). |
