"""The runtime's own files do not move the keys that a shadow has worked out for the script's reads."""


def test_appending_to_a_log_that_is_open_counts_no_further_write(scripts):
    script = scripts.write("""
        from lookahead.core import marks
        log = open("log.txt", "a", buffering=1)
        before = marks.runtime.journal.ledger.writes
        print("a line", file=log)
        print(marks.runtime.journal.ledger.writes - before)
    """)
    assert scripts.ahead(script).stdout == "0\n"
