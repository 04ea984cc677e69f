# A rolling upgrade gave clients ciphertext as output

- **Found by:** A model that tested the operator's tools.
- **How it showed:** As the last gateway of 0.2.0 stopped, `submit --wait` printed encrypted rows in place of some lines, and exited with 0.
- **Cause:** That gateway counts as dead once it has drained, which began the encryption. It served its clients for another 0.4 s.
- **Fix:** Encryption also waits until no gateway of 0.2.0 has a session on the store. Those are known by the form of their names. A delay would not have covered a frozen one.
- **Test:** `tests/cluster/test_damage.py`.
- **Cost:** A frozen gateway of 0.2.0 puts off the encryption until it is ended.
