# Breaking out of a stream parked the resume

- **Found by:** A model that read the earlier fixes
- **How it showed:** A script left an OpenAI stream by `break`, made a side effect and was killed. Its resume parked, though
  it wanted no more of that answer.
- **Cause:** The SDK closes such a stream only when it is collected, so the record had a start with no end. The gateway
  parked as soon as that was asked for.
- **Fix:** The gateway gives the saved start, and the run parks only if the script reads past it, or reads on once it has
  caught up.
- **Test:** `tests/transport/test_giving_up.py`: a stream that the script left without closing it.
- **Cost:** A script that does read on may act on one more saved batch before it parks, as if the crash had come that much
  later.
