# Bugs of clients that stay open

| Bug | What was considered | Why it was not done |
|---|---|---|
| A token from the clock has the time before the crash | Giving the script a new reading | The first may already be in a request, a file or the output, and replay has to repeat those. Nothing tells which values came from it. |
| | Parking when the first new request gets a 401 | The next resume makes the same token, so the park has no way on. |
| A gRPC upload's generator is drawn first | Sending as it is drawn | A kill during the generator's own slow calls would then cut a side effect short and park. Today nothing has been sent, and it resumes. |
| | Drawing up to a bound, and leaving the rest to the fence | Large uploads that resume today would park, and a generator that waits for its server never reaches a bound. |
| A tool cancels a POST and sends an equal one | Letting it go | A heartbeat looks just like a payment. `idempotent` says which it is. |
| An aiohttp upload whose generator raised | Drawing the generator on replay, up to the size at which it had raised | It resumed such runs. But if the generator no longer raised, the settlement led to another park, whose cause was not found. |
| A join under an advisory lock | Asking the catalog whether the other names are plain tables, and reading again | The read could wait on another session's lock in a run with no crash, to spare a park that can be settled. |
| A job's closing call after Ctrl-C | Nothing built: offering a settlement when replay diverges at such a call | Any other divergence there would get the same offer, which repeats a side effect. It was [built later](bugs/closing_call_of_job_cannot_be_settled.md), with a park that says so. |
