# A stream timed out while its reader was busy

- **Found by:** A model that tested the SDKs
- **How it showed:** A script that worked between reads got a read timeout that Python never raises.
- **Cause:** The gateway timed the server's silence. A client times one blocking read.
- **Fix:** After the first part, the timeout counts only once the script says that it has waited so long.
- **Test:** `tests/transport/test_giving_up.py`: a read timeout does not run while the script is busy.
- **Cost:** A silent server keeps its connection until the script reads.
