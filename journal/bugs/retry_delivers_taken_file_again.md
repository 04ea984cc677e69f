# A retry made a file again that another program had taken

- **Found by:** A model that read the journal's admitted faults
- **How it showed:** A mail that the earlier run had put in an outbox, and that was gone by then, was put there again.
- **Cause:** A whole file was taken to be harmless to write twice, which holds only while it is there.
- **Fix:** A retry parks, once for each folder, before it makes a file that the earlier run had left and that is gone. No record has C code's files, so that parks at any new file in a shared folder which changed between the two runs' starts. Overwriting a file that is still there stays free, since that is how a mended script replaces its report.
- **Test:** `tests/client/test_retry.py`.
- **Cost:** One settlement if you delete a run's output, but not its folder, before you retry it. One too if C code, such as pyarrow's, makes its first file in a shared folder to which the earlier run had added.
