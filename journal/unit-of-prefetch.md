# What is started early: the request, not the function

## The problem
Marked functions count tokens, append to histories, log, and read globals. Running their bodies early changes results.

| Prototypes, side by side | Function | Request |
|---|---|---|
| Speedup and CPU on the 12 workloads | 4.37x, 109 s | 4.34x, 119 s |
| Right results on 36 idioms and traps | 15 | 36 |

So the HTTP exchange is what starts early, and the real thread runs every body itself.

## How the shadow gets to the request
The prototype ran each body natively, in a throwaway fork (6.7 ms) or leaving by an exception (0.7 ms, but a bare
`except:` caught it). Here a body is interpreted like any other code, and only the library call inside it runs
natively. That call is left by an exception, and gives an unknown value. So a lock is released, a bare `except:` sees
nothing, a generator works, and `history.append(reply)` leaves an unknown in the history instead of a hole. It also
makes `--prefetch` routes and LangChain the same case as a marked function.

## Tools that make no request
These can start early only as a whole, in another process. That is safe if the function is *closed*: it reads only
plain data, all of which is in its digest, and changes nothing. The process that runs it works the digest out again
from its own values, before and after, so the interpreter is not trusted.

The first check went by the names that the code uses, and so could not tell `time.time()` from the module `time`. It
let a clock read through. A test of what must not be closed caught it, and the check now reads the bytecode.

A first script is often `time.sleep(random.uniform(1, 2))`. Unless the script has set a seed, no order of draws is
owed to it, so such a function draws from the system wherever it runs.

## Not done: taking the shadow's values for unmarked local work
Three workloads are bound by pure-Python work on the real thread, which their asyncio twins overlap with waiting. They
run at 0.6x to 0.9x of their twins, and the same work is done twice, which is most of the CPU over plain Python. The
test for closed functions would accept that work, and the real thread could take the shadow's values.

Marking that work as a tool shows what it would give (one run each, scale 0.25, an idle 32-core machine):

| | Unmarked (**chosen**) | Taken from the shadow |
|---|---|---|
| The five workloads with local work: speedup, CPU over plain | 4.72x, 2.17x | 6.50x, 1.65x |
| Contract extraction | 19.4 s | 9.5 s |
| Fact checking | 20.2 s | 13.8 s |
| Code repair | 58.4 s | 50.9 s |

That would meet two targets that are otherwise missed. But it would have to swap an unmarked function for a
stand-in, and the real thread's running unchanged code is what the
rest of the design leans on. Real local work also calls libraries, and so is not closed: the gain would fall mostly on
the benchmark's own stand-in for it. A user who wants it can mark such a function `@tool(prefetch=True)`, and
`explain` suggests that. Following its advice took contract extraction from 15.0 s to 9.3 s (one run each, the same output).

I had blamed local work for all three. With it turned off (seed 1, one run), fact checking ran at 1.13x of its twin and
contract extraction at 0.94x, but code repair was still at 0.80x: 41.2 s against 33.1 s. Its timeline has the whole gap in
one place. After a failed test, a module's last call describes the patch that passed, and cannot start until that patch
exists. The script waited 7.9 s for six of those. The twin goes on to the next module's side effects meanwhile, which a
thread that runs the script in order cannot do.
