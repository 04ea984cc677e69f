# `cancel` left a script acting on a stream

- **Found by:** A model that tested the cluster
- **How it showed:** It went on passing events to a socket.
- **Cause:** A runner saw a side effect through to its end, with no limit.
- **Fix:** A stream gets 2 s, and `cancel` waits up to 5 s for word that the script has ended.
- **Test:** `tests/faults/test_late_nodes.py`: test_cancel_ends_a_script_that_reads_a_stream_on_its_own_connection.
- **Cost:** `cancel` takes about 0.2 s longer.
