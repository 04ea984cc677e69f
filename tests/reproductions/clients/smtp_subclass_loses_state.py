"""Replay leaves out the script's own methods of an `smtplib.SMTP` subclass, with no doubt, so a resume reports mails as never sent.

Severity: wrong answer (and a repeated mail, if the script sends again what has no receipt)
Trigger: a subclass that overrides `data` (or `getreply`, `rcpt`, `_print_debug`) to keep the server's queue id, which `sendmail`
    does not return. Then a kill in a later model call.
Cause: script/boundary/drivers/for_smtplib.py records `sendmail` as one call on the base class. The overrides that it calls run inside
    that call, and nothing watches them: `Call.converts` is False, and `find_code` knows only registered converters.
    The library's own `smtp.user`, which `login` sets, is missing too: `sendmail(smtp.user, ...)` dies on a resume (m_user in load/mg2.txt).
Fix: hand the methods of `type(smtp)` that are the user's to `Watch`, or cut such a class below `sendmail`. Look at subclasses of
    the other adapters' classes too.
Needs: aiosmtpd
"""

import servers
from common import PARKED, main


def check(lab):
    servers.mail(lab)
    lab.write("""
        import smtplib

        receipts = []

        class Mailer(smtplib.SMTP):
            def data(self, text):
                code, reply = super().data(text)
                receipts.append(reply.decode().split()[-1])
                return code, reply

        with Mailer("127.0.0.1", int(os.environ["SMTP_PORT"]), "me") as mailer:
            mailer.sendmail("a@example.com", ["b@example.com"], "Hello")
            mailer.sendmail("a@example.com", ["c@example.com"], ask("Write a mail."))
        print(receipts)
    """)
    got, wanted = lab.crash_and_resume(), (0, "['Q1', 'Q2']")
    return got == wanted or got[0] == PARKED, f"expected {wanted}, or a park; got {got}"


main(check)
