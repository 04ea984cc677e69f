# A writer thread that drains its queue wrote lines and rows twice

- **Found by:** A model that tested the core
- **How it showed:** A thread took `get()` and then `get_nowait()` until `Empty`, and appended each batch. After one SIGKILL, 18
  results became 19 to 21 lines or rows, with exit code 0.
- **Cause:** Only a queue's timed waits were recorded. So replay cut the batches elsewhere, left out as many appends as were on
  record, and wrote the rest again.
- **Fix:** `get_nowait`, `empty` and `qsize` are recorded for the only thread that takes from a queue. On replay a look waits for
  the items that had arrived, and later puts wait for the look. A first fix recorded every thread's looks, and a model that attacked it showed the harm: a main thread that
  was told "empty" too soon stopped its workers, with 1 of 4 items done. The second gave the taker its recorded answer, and hid later
  items. A slow reader then saw "empty" beside a flag that said "done", and left with 2 of 6 items. So no look is told a recorded answer.
  That version left out equal looks after 100, while the sleeps between them stayed in the order, and a fast poll's resume stalled. Counting
  them all stalled any poll that ends at a flag. Now only a look that finds a change is recorded, and a queue is given up after 3 idle seconds.
- **Test:** `tests/script/test_order.py`, "a writer's batches", "a slow reader" and "a look at a queue that another thread takes from". The
  tester's script was right in 12 of 12 resumes, where 10 of 12 had been wrong.
- **Cost:** One entry for each such look, up to 200,000 in an attempt. Later looks are not recorded, nor those at a queue with several
  takers or that has lost items, nor those that may follow from a signal.
