# A send on an inherited socket was repeated

- **Found by:** A model that reproduced the limits in the docs
- **How it showed:** A payment was reported twice.
- **Cause:** The tracer knew only sockets that it had seen connect.
- **Fix:** A write to any inherited descriptor above 2 parks a replay.
- **Test:** `tests/script/test_files_proof.py`: test_nothing_is_sent_again_on_an_inherited_descriptor.
- **Cost:** None measured by itself.
