# Busy thread outlasts tracer

- **Found by:** A model that tried the docs' limits
- **How it showed:** A thread computes for 8 s and then pays through C code, while the main thread waits for a call. After a crash it pays again, with exit code 0. At the resume's first new call, another thread is more than 1 to 5 s of computing behind, and its next act is in C. The control has no crash.
- **Cause:** script/boundary/fence/guard.py, `Guard.await_quiet`, gives up after 500 looks or 5 s, and `Fence._catch_up` in fence.py then lifts the tracer all the same.
- **Fix:** The tracer stays with each thread that is computing or is in the script's code, until that thread makes a new call or ends. See [watching C code](../watching-c-code.md).
- **Test:** `tests/script/test_files_of_c_code.py`, and the script of this name in `tests/reproductions`.
- **Cost:** About 50 µs for each system call of such a thread. Its first send from C code parks, even if it is new.
