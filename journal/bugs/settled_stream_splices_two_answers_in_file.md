# Settled stream splices two answers in file

- **Found by:** A model that checked clients' records
- **How it showed:** After a cut stream is settled as not done, a file gets the start of the first answer and the END of the second. The run exits with 0. A script opens a shared file for appending, and then writes a stream's words to it as they come. Its gateway is killed in mid-stream, the run parks, and it is settled with `--not-done`, as the message says. `logging` to a file does the same. The control has the same kill and settlement, but opens the file for each word, and parks again.
- **Cause:** script/files/withdrawn.py, `as_clean_up`, takes back only appends through files that were opened after the stream began. For one that was open before, it neither takes them back nor parks. Their notes stay, so replay takes the new answer's first writes for those and drops them, and `forgive_strand` (boundary/repeats.py) has turned off the comparison. From reading.
- **Fix:** The sums show which open files the stream's reader appended to, and the run parks for a shared one. The marks of their growth are forgotten, and so are those of logs, so what replay appends counts as new.
- **Test:** `tests/reproductions/stalls/settled_stream_splices_two_answers_in_file.py`
- **Cost:** None measured.
