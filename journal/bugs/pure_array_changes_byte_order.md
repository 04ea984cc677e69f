# A pure function's array changed its byte order

- **Found by:** A model that tried to break this round's fixes
- **How it showed:** `tobytes` differed for a strided slice of a big-endian array.
- **Cause:** numpy's pickle keeps neither for such an array.
- **Fix:** Only contiguous arrays in native order are taken.
- **Test:** `tests/script/test_adoption.py`: copy may differ.
- **Cost:** The script computes others itself.
