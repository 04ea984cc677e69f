"""A resume opens a mail session again without its greeting, so the next mail is refused and the run fails with no park.

Severity: crash (the refusal is recorded, so every later resume fails too, and the mail is never sent)
Trigger: `sendmail` on a session with no login, a kill in a model call, and then `mail`, `rcpt` and `data` on that session.
Cause: script/boundary/drivers/for_smtplib.py owes only the calls in `_OPENING`. The EHLO that `sendmail` sent by itself is not among
    them, and `mail` sends none. Likewise a `data` that was refused clears `envelope`, though the server keeps it (m_data_refused
    in load/mg.txt).
Fix: in `restore`, greet again if the recorded state had a greeting, before the envelope. Keep the envelope if `data` raised.
Needs: aiosmtpd
"""

import servers
from common import PARKED, main


def check(lab):
    delivered = servers.mail(lab)
    lab.write("""
        import smtplib

        with smtplib.SMTP("127.0.0.1", int(os.environ["SMTP_PORT"]), "me") as smtp:
            smtp.sendmail("a@example.com", ["b@example.com"], "Hello")
            text = ask("Write a mail.")
            smtp.mail("a@example.com")
            smtp.rcpt("c@example.com")
            print(smtp.data(text))
    """)
    code, _ = lab.crash_and_resume()
    return (code, len(delivered)) in ((0, 2), (PARKED, 1)), f"expected two mails, or a park; got exit {code} and {delivered}"


main(check)
